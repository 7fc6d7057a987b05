package org.gngtree.cluster.catalog;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.BuildState;

/**
 * The version whose row files a running build reads. Its files outlive its retirement until that build ends.
 *
 * @param manifest the version's manifest, which a retirement removes from the catalog
 * @param holders by shard index, the worker that has the row file, or an empty string
 * @param losses by <i>generation</i>, the shards whose rows come from the chunks from that generation on. Generation 0 is the initial choice
 */
public record BuildSources(BuildKey version, Blob manifest, List<String> holders, List<List<Integer>> losses) {
    /** The generation of a plan that reads only chunks. */
    public static final int NO_GENERATION = -1;

    /** Returns the ids of the builds whose files are the sources of a running one. */
    public static Set<Long> listHeldBuildIds(Catalog catalog) {
        return catalog.builds().values().stream()
                .flatMap(build -> Stream.ofNullable(build.sources()))
                .map(sources -> sources.version.id())
                .collect(Collectors.toSet());
    }

    public int findGeneration() {
        return losses.size() - 1;
    }

    /** Returns the indexes of the shards that are lost in {@code generation}. */
    public BitSet findLostShards(int generation) {
        BitSet shards = new BitSet();
        losses.subList(0, generation + 1).forEach(loss -> loss.forEach(shards::set));
        return shards;
    }

    /** Returns the shards whose row files the latest generation reads from a worker that matches {@code isSelected}. */
    public List<Integer> listUsedShards(Predicate<String> isSelected) {
        BitSet lostShards = findLostShards(findGeneration());
        return IntStream.range(0, holders.size())
                .filter(shardIndex -> !lostShards.get(shardIndex) && isSelected.test(holders.get(shardIndex)))
                .boxed()
                .toList();
    }

    /** Returns the workers that had row files, of which the latest generation reads none. */
    public Set<String> listReplacedHolders() {
        Set<String> replaced = new HashSet<>(holders);
        listUsedShards(_ -> true).forEach(shardIndex -> replaced.remove(holders.get(shardIndex)));
        return replaced;
    }

    /** Records the sources of a running build. A later leader keeps the first choice. */
    public record ChooseSources(long buildId, BuildSources sources) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Build build = editor.getBase().requireBuild(buildId);
            if (build.state() == BuildState.RUNNING && build.sources() == null) {
                editor.putBuild(build.withSources(sources));
            }
            return 0;
        }
    }

    /** Starts a generation in which the rows of {@code shardIndexes} come from the chunks, unless they all do already. */
    public record ReplaceRowFiles(long buildId, List<Integer> shardIndexes) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Build build = editor.getBase().requireBuild(buildId);
            BuildSources sources = build.sources();
            if (sources == null) {
                return 0;
            }
            BitSet lostShards = sources.findLostShards(sources.findGeneration());
            List<Integer> loss = shardIndexes.stream()
                    .filter(index -> index < sources.holders.size() && !lostShards.get(index))
                    .toList();
            if (!loss.isEmpty()) {
                editor.putBuild(build.withSources(new BuildSources(
                        sources.version,
                        sources.manifest,
                        sources.holders,
                        Stream.concat(sources.losses.stream(), Stream.of(loss)).toList())));
            }
            return 0;
        }
    }
}
