package org.gngtree.core.shard;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.tree.UpperTree;

/** Rereads a whole shard and checks it against the manifest, holding its nodes and the rows of one leaf in memory. */
public final class ShardVerifier {
    private static final int MAX_PROBLEM_COUNT = 20;

    private ShardVerifier() {}

    /**
     * Returns up to 20 problems, or none if the shard is valid. Damaged bytes are a problem, and not an exception. See
     * {@link SubtreeVerifier} for the checks. Does not close {@code source}.
     *
     * @throws IOException if a read fails for another reason
     */
    public static List<String> verify(Manifest manifest, int shardIndex, ByteSource source, String instanceId)
            throws IOException {
        Set<String> problems = new LinkedHashSet<>();
        Consumer<String> reporter = problem -> {
            if (problems.size() < MAX_PROBLEM_COUNT) {
                problems.add("shard " + shardIndex + ": " + problem);
            }
        };
        try {
            List<ByteBuffer> splitters = new ArrayList<>();
            Shard shard =
                    Shard.open(source, instanceId, false, reader -> splitters.add(Buffers.wrap(reader.readFrame())));
            verifySubtrees(manifest, shardIndex, shard, splitters, reporter);
        } catch (CorruptDataException exception) {
            reporter.accept(String.valueOf(exception.getMessage()));
        }
        return List.copyOf(problems);
    }

    private static void verifySubtrees(
            Manifest manifest, int shardIndex, Shard shard, List<ByteBuffer> splitters, Consumer<String> reporter)
            throws IOException {
        ShardSummary summary = manifest.getSummary(shardIndex);
        if (!shard.getSummary().equals(summary)) {
            reporter.accept("the file's summary differs from the manifest's");
        }
        int[] treeNodeIds = manifest.getPlan().getTreeNodeIds(shardIndex);
        UpperTree upperTree = manifest.getUpperTree();
        if (shard.getSubtrees().size() != treeNodeIds.length || shard.getDimension() != upperTree.getDimension()) {
            reporter.accept("the file has %d subtrees of dimension %d, expected %d of dimension %d"
                    .formatted(
                            shard.getSubtrees().size(),
                            shard.getDimension(),
                            treeNodeIds.length,
                            upperTree.getDimension()));
            return;
        }
        List<SubtreeSummary> subtreeSummaries = summary.decodeSubtrees();
        long rowChecksum = 0;
        for (int index = 0; index < treeNodeIds.length; index++) {
            int treeNodeId = treeNodeIds[index];
            SubtreeVerifier verifier = new SubtreeVerifier(
                    upperTree,
                    shard.getSubtrees().get(index),
                    splitters.get(index),
                    problem -> reporter.accept("subtree " + treeNodeId + ": " + problem));
            rowChecksum += verifier.verifySubtree(treeNodeId, subtreeSummaries.get(index));
        }
        if (rowChecksum != summary.getRowChecksum()) {
            reporter.accept(
                    "the row checksum is %016x, expected %016x".formatted(rowChecksum, summary.getRowChecksum()));
        }
    }
}
