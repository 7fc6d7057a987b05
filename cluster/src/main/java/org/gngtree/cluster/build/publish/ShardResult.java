package org.gngtree.cluster.build.publish;

import org.gngtree.cluster.catalog.Blob;
import org.gngtree.core.shard.ShardSummary;

/** A stored shard and its encoded {@link ShardSummary}. */
public record ShardResult(Blob blob, byte[] summary) {}
