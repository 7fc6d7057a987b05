package org.gngtree.cluster.catalog;

import java.util.regex.Pattern;

/** The file names of blobs: {@code <owner id>-<kind>-<suffix>}. */
public final class BlobNames {
    private static final Pattern OWNED_NAME = Pattern.compile("\\d{1,18}-(chunk|labels|shard|manifest|checkpoint)-.*");

    private BlobNames() {}

    /** Includes a content hash, so that two uploads with the same index and different rows cannot collide. */
    public static String getChunkName(long importId, int chunkIndex, long contentHash) {
        return importId + "-chunk-" + chunkIndex + "-" + Long.toHexString(contentHash);
    }

    public static String getLabelsName(long importId, int chunkIndex, long contentHash) {
        return importId + "-labels-" + chunkIndex + "-" + Long.toHexString(contentHash);
    }

    public static String getShardName(long buildId, int shardIndex) {
        return buildId + "-shard-" + shardIndex;
    }

    public static String getManifestName(long buildId) {
        return buildId + "-manifest-0";
    }

    public static String getCheckpointName(long buildId, int levelCount) {
        return buildId + "-checkpoint-" + levelCount;
    }

    public static boolean isBlobName(String name) {
        return OWNED_NAME.matcher(name).matches();
    }

    public static boolean isLabels(String name) {
        return name.contains("-labels-");
    }

    public static boolean isShard(String name) {
        return name.contains("-shard-");
    }

    public static boolean isManifest(String name) {
        return name.contains("-manifest-");
    }

    public static long getOwnerId(String name) {
        return Long.parseLong(name, 0, name.indexOf('-'), 10);
    }

    public static int getShardIndex(String shardName) {
        return Integer.parseInt(shardName.substring(shardName.lastIndexOf('-') + 1));
    }
}
