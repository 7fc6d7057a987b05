package org.gngtree.cluster.ingest;

import org.gngtree.cluster.label.LabelStore;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.formats.storage.AllowedSources;

/** The components of a node that import rows. */
public record IngestServices(
        ImportService imports,
        UploadService uploads,
        FileLoader fileLoader,
        FileDigester fileDigester,
        DatasetGenerator generator) {

    /** Creates the components, which register their handlers. */
    public static IngestServices create(
            NodeContext node,
            BlobStore store,
            BlobReplicator replicator,
            LabelStore labelStore,
            AllowedSources sources) {
        ImportService imports = new ImportService(node);
        ChunkWriter chunkWriter = new ChunkWriter(node, store, replicator);
        SourceReader sourceReader = new SourceReader(node, sources);
        return new IngestServices(
                imports,
                new UploadService(node, chunkWriter, labelStore),
                new FileLoader(node, sourceReader, chunkWriter, labelStore),
                new FileDigester(node, sourceReader),
                new DatasetGenerator(node, imports, chunkWriter, replicator));
    }
}
