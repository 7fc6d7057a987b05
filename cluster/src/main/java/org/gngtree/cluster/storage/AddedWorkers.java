package org.gngtree.cluster.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.runtime.Tasks;

/**
 * A worker's durable record of the other workers that its {@code cluster.json} lacks, which a restored catalog may lack too. Each has an
 * archived file {@code worker-<generation>-<name>} with its descriptor, from feature level 2 on and until its removal.
 */
public final class AddedWorkers {
    private static final Pattern FILE_NAME = Pattern.compile("worker-(\\d{1,18})-(.+)");
    private static final Codec<NodeDescriptor> CODEC = Codec.createCbor(NodeDescriptor.class);

    private final NodeContext node;
    private final BlobStore store;
    private final Set<String> configuredNames;

    public AddedWorkers(NodeContext node, BlobStore store) {
        this.node = node;
        this.store = store;
        configuredNames = node.settings().configuredWorkers().stream()
                .map(NodeDescriptor::name)
                .collect(Collectors.toSet());
    }

    /** Brings the files up to date with this node's catalog. One thread calls this periodically. */
    public void updateFiles() {
        Catalog catalog = node.getCatalog();
        if (node.self().role() != NodeRole.WORKER || catalog.resolveFeatureLevel() < FeatureLevels.LEVEL_2) {
            return;
        }
        Set<String> storedNames = Set.copyOf(store.listArchivedNames());
        for (String name : catalog.listWorkers()) {
            NodeDescriptor worker = catalog.requireMember(name).descriptor();
            if (!configuredNames.contains(name) && !storedNames.contains(formatFileName(worker))) {
                store.archiveBytes(formatFileName(worker), CODEC.encoder().apply(worker));
            }
        }
        for (MatchResult file : listFiles()) {
            catalog.memberChanges()
                    .revocations()
                    .checkNode(file.group(2), Long.parseLong(file.group(1)))
                    .ifPresent(_ -> store.deleteArchivedFile(file.group()));
        }
    }

    /** Returns the recorded workers that are no members of {@code catalog}. It skips a damaged file, which would otherwise block all erasures. */
    public List<NodeDescriptor> readMissingWorkers(Catalog catalog) {
        List<NodeDescriptor> workers = new ArrayList<>();
        for (MatchResult file : listFiles()) {
            if (!catalog.members().containsKey(file.group(2))) {
                Tasks.tryAction("Reading " + file.group(), () -> {
                    NodeDescriptor worker = CODEC.decoder().apply(store.readArchivedBytes(file.group()));
                    if (formatFileName(worker).equals(file.group())) {
                        workers.add(worker);
                    }
                });
            }
        }
        return workers;
    }

    private List<MatchResult> listFiles() {
        return store.listArchivedNames().stream()
                .map(FILE_NAME::matcher)
                .filter(Matcher::matches)
                .map(Matcher::toMatchResult)
                .toList();
    }

    private static String formatFileName(NodeDescriptor worker) {
        return "worker-" + worker.resolveGeneration() + "-" + worker.name();
    }
}
