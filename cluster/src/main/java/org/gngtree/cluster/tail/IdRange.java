package org.gngtree.cluster.tail;

/** The row ids from {@code firstId} to {@code lastId}. */
record IdRange(long firstId, long lastId) {}
