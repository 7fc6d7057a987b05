package org.gngtree.cluster.membership;

import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Registration;
import org.gngtree.cluster.config.FeatureLevels;

/** Keeps the description of this node in the catalog current. Thread-safe. */
public record NodeRegistrar(NodeContext node, FeatureLevels featureLevels) {
    void registerNode() {
        node.catalogClient().registerNode(createRegistration(node.getCatalog()));
    }

    /** Returns once the catalog has the data directories of this worker, as far as its feature level allows. An erasure waits only for those. */
    public void registerDirectories() {
        if (node.directories().isEmpty()) {
            return;
        }
        Catalog catalog = node.getCatalog();
        // A replica that lacks this node may not have the feature level yet.
        Registration registration = createRegistration(
                catalog.members().containsKey(node.getName())
                        ? catalog
                        : node.catalogClient().readLatest());
        if (!registration.hasDirectoriesIn(node.getCatalog())) {
            node.catalogClient().registerNode(registration);
        }
    }

    private Registration createRegistration(Catalog catalog) {
        boolean statesDirectories = catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2
                && !node.directories().isEmpty();
        return new Registration(
                node.self(),
                node.getTaskSlotCount(),
                node.settings().maxSubtreeBytes(),
                featureLevels,
                statesDirectories ? node.directories() : null);
    }
}
