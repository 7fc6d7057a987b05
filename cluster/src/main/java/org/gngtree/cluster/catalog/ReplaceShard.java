package org.gngtree.cluster.catalog;

/**
 * Replaces a shard file of release 0.1.0 with its converted {@code index}. Has no effect if that has happened already, or
 * if the version has been retired or deleted.
 */
public record ReplaceShard(Blob index) implements Command {
    @Override
    public long applyTo(CatalogEditor editor) {
        String shardName = BlobNames.getSiblingName(index.name(), BlobKind.SHARD);
        if (editor.getBase().blobs().containsKey(shardName)) {
            editor.removeBlob(shardName);
            editor.putBlob(index);
        }
        return 0;
    }
}
