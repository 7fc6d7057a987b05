package org.gngtree.cluster.build;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.data.RowBlock;

/**
 * Moves labelled rows from all partitions to the worker that asks for them: the training samples of some tree nodes,
 * or all rows of one shard. The receiver pulls, with one call per worker, and fails over between chunk replicas.
 *
 * <p>A reply holds the number of partitions that it covers, followed by their {@link RowSegments}. It covers a prefix
 * of the requested partitions, which bounds its size.
 */
final class RowExchange {
    private static final RpcMethod<PullRequest, ByteBuffer> PULL_SAMPLE =
            RpcMethod.defineBulk("build.pull-sample", RpcMethod.Purpose.TRAINING, PullRequest.class);
    private static final RpcMethod<PullRequest, ByteBuffer> PULL_SHARD =
            RpcMethod.defineBulk("build.pull-shard", RpcMethod.Purpose.SHUFFLE, PullRequest.class);

    private final NodeContext node;

    RowExchange(NodeContext node, Workspaces workspaces) {
        this.node = node;
        workspaces.registerHandler(PULL_SAMPLE, this::serveSample);
        workspaces.registerHandler(PULL_SHARD, this::serveShard);
    }

    /** Appends the sample of each of the ascending open {@code labels} to its element of {@code blocks}. */
    void pullSamples(Workspace workspace, BuildJob job, int levelCount, int[] labels, List<RowBlock> blocks) {
        BuildJob forwarded = job.forwardFrom(node.getName());
        pullRows(
                workspace,
                PULL_SAMPLE,
                partitions -> new PullRequest(forwarded, levelCount, partitions, labels),
                labels,
                blocks);
    }

    /** Appends the rows of each of the ascending {@code labels} of a shard to its element of {@code blocks}. */
    void pullShard(
            Workspace workspace, BuildJob job, int levelCount, int shardIndex, int[] labels, List<RowBlock> blocks) {
        BuildJob forwarded = job.forwardFrom(node.getName());
        int[] keys = {shardIndex};
        pullRows(
                workspace,
                PULL_SHARD,
                partitions -> new PullRequest(forwarded, levelCount, partitions, keys),
                labels,
                blocks);
    }

    private void pullRows(
            Workspace workspace,
            RpcMethod<PullRequest, ByteBuffer> method,
            Function<List<Integer>, PullRequest> requestFunction,
            int[] labels,
            List<RowBlock> blocks) {
        Scatter<Integer, List<ByteBuffer>> scatter =
                new Scatter<>(node.scheduler(), HedgePolicy.BUILD, workspace::orderReplicas, (worker, partitions) -> {
                    List<ByteBuffer> replies = new ArrayList<>();
                    for (int servedCount = 0;
                            servedCount < partitions.size();
                            servedCount += replies.getLast().getInt()) {
                        PullRequest request = requestFunction.apply(partitions.subList(servedCount, partitions.size()));
                        replies.add(node.peers().callNode(worker, method, request));
                    }
                    return replies;
                });
        RowBlock scratch = new RowBlock(workspace.getDimension(), 0);
        scatter.streamReplies(
                workspace.listPartitionIndexes(),
                replies -> replies.forEach(reply -> RowSegments.distributeRows(reply, labels, blocks, scratch)));
    }

    private ByteBuffer serveSample(Workspace workspace, PullRequest request) {
        List<Map<Integer, RowBlock>> samples = new ArrayList<>();
        int size = Integer.BYTES;
        for (List<Integer> batch : splitByCoreCount(request.partitions())) {
            if (size >= node.settings().transferBytes() && !samples.isEmpty()) {
                break;
            }
            for (Map<Integer, RowBlock> sample : mapPartitions(
                    batch,
                    index -> workspace.getPartitionState(index).getSample(request.job(), request.levelCount()))) {
                if (size < node.settings().transferBytes() || samples.isEmpty()) {
                    samples.add(sample);
                    size += Arrays.stream(request.keys())
                            .mapToObj(sample::get)
                            .filter(Objects::nonNull)
                            .mapToInt(RowSegments::getSize)
                            .sum();
                }
            }
        }
        ByteBuffer reply = Codec.allocateBulk(size).putInt(samples.size());
        for (Map<Integer, RowBlock> sample : samples) {
            for (int label : request.keys()) {
                RowBlock rows = sample.get(label);
                if (rows != null) {
                    RowSegments.writeSegment(reply, rows, row -> label);
                }
            }
        }
        return reply;
    }

    private ByteBuffer serveShard(Workspace workspace, PullRequest request) {
        int shardIndex = request.keys()[0];
        List<ShuffleFile> files = new ArrayList<>();
        int size = Integer.BYTES;
        while (files.size() < request.partitions().size()
                && (files.isEmpty() || size < node.settings().transferBytes())) {
            files.add(workspace.getShuffleFile(
                    request.job(), request.levelCount(), request.partitions().get(files.size())));
            size += files.getLast().getSegmentSize(shardIndex);
        }
        int replySize = size;
        return node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> {
            ByteBuffer reply = Codec.allocateBulk(replySize).putInt(files.size());
            for (int index = 0; index < files.size(); index++) {
                try {
                    files.get(index).readSegment(shardIndex, reply);
                } catch (IOException error) {
                    workspace.discardShuffleFile(request.partitions().get(index));
                    throw error;
                }
            }
            return reply;
        });
    }

    private List<List<Integer>> splitByCoreCount(List<Integer> partitions) {
        return partitions.stream()
                .gather(Gatherers.windowFixed(node.scheduler().getCoreCount()))
                .toList();
    }

    private <T> List<T> mapPartitions(List<Integer> partitions, Function<Integer, T> function) {
        return partitions.size() == 1
                ? List.of(function.apply(partitions.getFirst()))
                : node.tasks().mapParallel(partitions, partitions.size(), function);
    }

    /** {@code keys} holds the labels of a sample request, or the index of a shard. */
    private record PullRequest(BuildJob job, int levelCount, List<Integer> partitions, int[] keys)
            implements BuildJob.Request {}
}
