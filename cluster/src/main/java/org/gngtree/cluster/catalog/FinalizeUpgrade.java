package org.gngtree.cluster.catalog;

import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;

/**
 * Raises the feature level to the highest that any member supports, unless another member lacks it. The key stops a delayed
 * duplicate from finalizing a later upgrade.
 */
public record FinalizeUpgrade(String key) implements Command {
    private static final int MAX_LISTED_NODE_COUNT = 10;

    @Override
    public long applyTo(CatalogEditor editor) {
        return editor.applyOnce("finalize-upgrade/" + key, "finalizing an upgrade", () -> raiseLevel(editor));
    }

    private static int raiseLevel(CatalogEditor editor) {
        Catalog base = editor.getBase();
        int level = base.members().values().stream()
                .mapToInt(member -> member.resolveFeatureLevels().max())
                .reduce(base.resolveFeatureLevel(), Math::max);
        List<String> outdatedNodes = base.members().values().stream()
                .filter(member -> !member.resolveFeatureLevels().containsLevel(level))
                .map(member -> member.descriptor().name())
                .toList();
        if (!outdatedNodes.isEmpty()) {
            int listedCount = Math.min(outdatedNodes.size(), MAX_LISTED_NODE_COUNT);
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "feature level " + level + " is not supported by "
                            + String.join(", ", outdatedNodes.subList(0, listedCount))
                            + (outdatedNodes.size() > listedCount
                                    ? " and " + (outdatedNodes.size() - listedCount) + " more"
                                    : "")
                            + "; start the new release on each of these nodes, or remove the node");
        }
        editor.setFeatureLevel(level);
        return level;
    }
}
