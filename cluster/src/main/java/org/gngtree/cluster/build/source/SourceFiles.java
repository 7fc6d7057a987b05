package org.gngtree.cluster.build.source;

import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.cache.ShardCache;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.ManifestCache;

/** A node's access to the files that builds read. */
public record SourceFiles(
        NodeContext node, BlobStore store, EditCache edits, ManifestCache manifests, ShardCache shards) {}
