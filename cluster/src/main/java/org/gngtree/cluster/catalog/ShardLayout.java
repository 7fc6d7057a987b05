package org.gngtree.cluster.catalog;

import java.util.Base64;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;

/**
 * How a build divides its subtrees into shards. That depends on where the rows were, so the catalog keeps it from before the first shard is
 * built until the version is deleted: the name of an index file then denotes one content for every leader and every repair.
 *
 * @param encodedPlan {@link ShardPlan#toBytes} in Base64
 * @param builders the worker that has most rows of each shard; another one may build it
 * @param inheritance null if all shards train their codebooks
 */
public record ShardLayout(
        String encodedPlan, List<String> builders, @Nullable Inheritance inheritance) {
    public static ShardLayout fromPlan(ShardPlan plan, List<String> builders) {
        return new ShardLayout(Base64.getEncoder().encodeToString(plan.toBytes()), List.copyOf(builders), null);
    }

    /** Returns the plan of a build whose upper tree is {@code tree}. A build of a release before 0.5.0 has no layout. */
    public static ShardPlan decodePlan(Catalog catalog, long buildId, UpperTree tree) {
        ShardLayout layout = catalog.shardLayouts().get(buildId);
        Build build = catalog.requireBuild(buildId);
        if (layout == null && build.state().isFinal() && build.version() == null) {
            throw new ApiException(ErrorCode.CONFLICT, "build " + buildId + " has ended");
        }
        return layout == null ? ShardPlan.pack(tree, build.subtreeRowLimit()) : layout.decodePlan(tree);
    }

    public ShardPlan decodePlan(UpperTree tree) {
        return ShardPlan.fromBytes(tree, Base64.getDecoder().decode(encodedPlan));
    }

    /** Records the layout of a running build, unless it has one. {@code codebooks} are the files of its inheritance. */
    public record SaveShardLayout(long buildId, ShardLayout layout, List<Blob> codebooks) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            BuildCommands.requireActiveBuild(editor, buildId);
            if (!editor.getBase().shardLayouts().containsKey(buildId)) {
                editor.putShardLayout(buildId, layout);
                codebooks.forEach(editor::putBlob);
            }
            return 0;
        }
    }
}
