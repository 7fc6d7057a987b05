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
import org.gngtree.cluster.catalog.KnownWorker;
import org.gngtree.cluster.catalog.RemovalPosition;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * A worker's durable record of the other workers that its {@code cluster.json} lacks or that have returned after a removal, which a
 * restored catalog may both lack. Each has an archived file {@code worker-<generation>[_<epoch>_<revision>]-<name>} with its descriptor, from
 * feature level 2 on and until its next removal. The optional part is {@link KnownWorker#precedingRemoval}.
 */
public final class AddedWorkers {
    private static final Pattern FILE_NAME = Pattern.compile(
            "worker-(?<generation>\\d{1,18})(?:_(?<epoch>\\d{1,18})_(?<revision>\\d{1,18}))?-(?<name>.+)");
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
            KnownWorker worker = new KnownWorker(
                    catalog.requireMember(name).descriptor(),
                    catalog.memberChanges().findRemovalPosition(name));
            if ((!configuredNames.contains(name) || worker.precedingRemoval() != null)
                    && !storedNames.contains(formatFileName(worker))) {
                store.archiveBytes(formatFileName(worker), CODEC.encoder().apply(worker.descriptor()));
            }
        }
        for (MatchResult file : listFiles()) {
            if (catalog.memberChanges()
                    .isRemovedAfter(file.group("name"), Long.parseLong(file.group("generation")), parseRemoval(file))) {
                store.deleteArchivedFile(file.group());
            }
        }
    }

    /** Returns the recorded workers that are no members of {@code catalog}. It skips a damaged file, which would otherwise block all erasures. */
    public List<KnownWorker> readMissingWorkers(Catalog catalog) {
        List<KnownWorker> workers = new ArrayList<>();
        for (MatchResult file : listFiles()) {
            if (!catalog.members().containsKey(file.group("name"))) {
                Tasks.tryAction("Reading " + file.group(), () -> {
                    KnownWorker worker = new KnownWorker(
                            CODEC.decoder().apply(store.readArchivedBytes(file.group())), parseRemoval(file));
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

    private static @Nullable RemovalPosition parseRemoval(MatchResult file) {
        return file.group("epoch") == null
                ? null
                : new RemovalPosition(Long.parseLong(file.group("epoch")), Long.parseLong(file.group("revision")));
    }

    private static String formatFileName(KnownWorker worker) {
        RemovalPosition removal = worker.precedingRemoval();
        return "worker-" + worker.descriptor().resolveGeneration()
                + (removal == null ? "" : "_" + removal.epoch() + "_" + removal.revision()) + "-"
                + worker.descriptor().name();
    }
}
