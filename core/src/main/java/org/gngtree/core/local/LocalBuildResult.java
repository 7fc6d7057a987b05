package org.gngtree.core.local;

/**
 * The outcome of a single-process build.
 *
 * @param meanSquaredDistance the mean squared distance from a row to the mean of its leaf
 * @param constructionSeconds the time for training, assignment, ordering rows by leaf, hyperboxes and hashes; without the
 *     kernel warm-up, reading the input, and encoding and writing the shards
 */
public record LocalBuildResult(
        String treeDigest, long rowCount, long leafCount, double meanSquaredDistance, double constructionSeconds) {}
