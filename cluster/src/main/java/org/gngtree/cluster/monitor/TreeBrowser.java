package org.gngtree.cluster.monitor;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.TreeNodeStatus;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.IndexBlobs;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.CatalogReader;
import org.gngtree.cluster.query.cache.ShardCache;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.ManifestCache;
import org.gngtree.core.filter.ReferenceDistance;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.shard.IndexNode;
import org.gngtree.core.shard.IndexSubtree;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.tree.Hyperbox;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;

/** Describes tree nodes: those of the upper tree from the manifest, and those of a subtree from a replica of its shard. */
public final class TreeBrowser {
    private static final Pattern PATH_ELEMENT = Pattern.compile("\\d{1,3}");
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final RpcMethod<SubtreeRequest, TreeNodeStatus> DESCRIBE = RpcMethod.define(
            "monitor.tree", RpcMethod.Purpose.QUERY, TIMEOUT, SubtreeRequest.class, TreeNodeStatus.class);
    private static final HedgePolicy HEDGE_POLICY = new HedgePolicy(Duration.ofSeconds(1), 4, Duration.ofSeconds(2));

    private final NodeContext node;
    private final CatalogReader catalogReader;
    private final ManifestCache manifests;

    public TreeBrowser(NodeContext node, CatalogReader catalogReader, ManifestCache manifests, ShardCache shards) {
        this.node = node;
        this.catalogReader = catalogReader;
        this.manifests = manifests;
        node.rpc()
                .registerHandler(
                        DESCRIBE,
                        request -> shards.useShard(
                                request.blob().name(),
                                shard -> node.scheduler()
                                        .runWork(
                                                Scheduler.WorkClass.QUERY, () -> describeSubtreeNode(shard, request))));
    }

    /** Describes the node at {@code path}, or the root if that is null or empty. */
    public TreeNodeStatus describeNode(
            String dataset, @Nullable Long versionNumber, @Nullable String path, @Nullable Long knownGeneration) {
        List<Integer> childIndexes = parsePath(path);
        Catalog catalog = catalogReader.lookUp(dataset, knownGeneration, candidate -> {
            candidate.requireDataset(dataset).requireVersion(versionNumber);
            return candidate;
        });
        Version version = catalog.requireDataset(dataset).requireVersion(versionNumber);
        Manifest manifest = manifests.getManifest(catalog, version.buildId()).manifest();
        UpperTree tree = manifest.getUpperTree();
        int treeNodeId = UpperTree.ROOT_NODE_ID;
        int depth = 0;
        for (; depth < childIndexes.size() && manifest.getPlan().getShard(treeNodeId) == ShardPlan.NO_SHARD; depth++) {
            int[] childNodeIds = tree.getChildNodeIds(treeNodeId);
            int childIndex = childIndexes.get(depth);
            if (childIndex >= childNodeIds.length
                    || tree.getSpec(childNodeIds[childIndex]).rowCount() == 0) {
                throw createNotFound(childIndexes);
            }
            treeNodeId = childNodeIds[childIndex];
        }
        int shard = manifest.getPlan().getShard(treeNodeId);
        if (shard == ShardPlan.NO_SHARD) {
            return describeUpperNode(manifest, treeNodeId, version.number(), childIndexes);
        }
        int subtreeIndex = Arrays.stream(manifest.getPlan().getTreeNodeIds(shard))
                .boxed()
                .toList()
                .indexOf(treeNodeId);
        Blob blob = IndexBlobs.requireIndexBlob(catalog, catalog.getBuildKey(version.buildId()), shard);
        return callReplica(new SubtreeRequest(version.number(), blob, shard, subtreeIndex, childIndexes, depth));
    }

    private TreeNodeStatus callReplica(SubtreeRequest request) {
        Scatter<Blob, TreeNodeStatus> scatter = new Scatter<>(
                node.scheduler(),
                HEDGE_POLICY,
                blob -> node.peers().orderByHealth(blob.replicas()),
                (worker, _) -> node.peers().callNode(worker, DESCRIBE, request));
        List<TreeNodeStatus> replies = new CopyOnWriteArrayList<>();
        scatter.streamReplies(List.of(request.blob()), replies::add);
        return replies.getFirst();
    }

    private static TreeNodeStatus describeUpperNode(
            Manifest manifest, int treeNodeId, long version, List<Integer> path) {
        UpperTree tree = manifest.getUpperTree();
        int[] childNodeIds = tree.getChildNodeIds(treeNodeId);
        List<TreeNodeStatus.Child> children = new ArrayList<>();
        for (int index = 0; index < childNodeIds.length; index++) {
            long rowCount = tree.getSpec(childNodeIds[index]).rowCount();
            int shard = manifest.getPlan().getShard(childNodeIds[index]);
            if (rowCount > 0) {
                children.add(new TreeNodeStatus.Child(
                        index,
                        rowCount,
                        rowCount <= tree.getParameters().leafSize(),
                        shard == ShardPlan.NO_SHARD ? null : shard));
            }
        }
        NodeSpec spec = tree.getSpec(treeNodeId);
        return new TreeNodeStatus(
                version, formatPath(path), spec.rowCount(), spec.minId(), spec.maxId(), null, null, null, children);
    }

    private static TreeNodeStatus describeSubtreeNode(ShardIndex shard, SubtreeRequest request) {
        IndexSubtree subtree = shard.getSubtrees().get(request.subtreeIndex());
        IndexNode treeNode = subtree.getRoot();
        for (int childIndex :
                request.path().subList(request.subtreeDepth(), request.path().size())) {
            treeNode = treeNode.children().stream()
                    .filter(child -> child.childIndex() == childIndex)
                    .findFirst()
                    .orElseThrow(() -> createNotFound(request.path()));
        }
        return new TreeNodeStatus(
                request.version(),
                formatPath(request.path()),
                treeNode.rowCount(),
                treeNode.minId(),
                treeNode.maxId(),
                request.shard(),
                request.blob().replicas(),
                computeRadius(subtree, treeNode.box()),
                treeNode.children().stream()
                        .map(child -> new TreeNodeStatus.Child(
                                child.childIndex(), child.rowCount(), child.isLeaf(), request.shard()))
                        .toList());
    }

    /** Only a subtree's root stores a ball, so this is the smaller of that ball and the one around {@code box}. */
    private static double computeRadius(IndexSubtree subtree, Hyperbox box) {
        double diagonal = Math.sqrt(ReferenceDistance.computeSquaredDistance(box.lower(), box.upper(), 0));
        return Math.min(subtree.getRegion().radius(), diagonal / 2);
    }

    private static List<Integer> parsePath(@Nullable String path) {
        List<String> elements = path == null || path.isEmpty() ? List.of() : List.of(path.split("\\.", -1));
        if (!elements.stream().allMatch(PATH_ELEMENT.asMatchPredicate())) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "path must be child indexes separated by dots, such as '3.0.12', not '" + path + "'");
        }
        return elements.stream().map(Integer::valueOf).toList();
    }

    private static String formatPath(List<Integer> path) {
        return path.stream().map(String::valueOf).collect(Collectors.joining("."));
    }

    private static ApiException createNotFound(List<Integer> path) {
        return new ApiException(ErrorCode.NOT_FOUND, "the tree has no node at path '" + formatPath(path) + "'");
    }

    /** Asks for the node at {@code path}, whose first {@code subtreeDepth} elements lead to the subtree's root. */
    private record SubtreeRequest(
            long version, Blob blob, int shard, int subtreeIndex, List<Integer> path, int subtreeDepth) {}
}
