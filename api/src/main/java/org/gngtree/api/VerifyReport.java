package org.gngtree.api;

import java.util.List;

/** The result of rereading a version and its input. {@code valid} is true if {@code problems} is empty. */
public record VerifyReport(
        boolean valid,
        long version,
        long rowCount,
        long leafCount,
        int maxLeafSize,
        String treeDigest,
        List<String> problems) {}
