package org.gngtree.cluster.ingest;

import org.gngtree.cluster.column.ColumnFileStore;
import org.gngtree.cluster.deletion.ReplacingImports;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.orphan.LostDatasets;
import org.gngtree.cluster.orphan.OrphanService;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.ImportChecker;
import org.gngtree.formats.storage.AllowedSources;

/** The components of a node that import rows. */
public record IngestServices(
        ImportService imports,
        AdmissionService admission,
        UploadService uploads,
        FileLoader fileLoader,
        FileDigester fileDigester,
        DatasetGenerator generator,
        SourceReader sources,
        PartStore parts) {

    /** Creates the components, which register their handlers. */
    public static IngestServices create(
            NodeContext node,
            BlobStore store,
            BlobReplicator replicator,
            ColumnFileStore columnStore,
            AllowedSources sources,
            ReplacingImports replacements,
            EditCache edits,
            BlobTransfer transfer,
            OrphanService orphans) {
        ImportChecker checker = new ImportChecker(node, store);
        AdmissionService admission =
                new AdmissionService(edits, new LostDatasets(node, orphans), new RowPairScanner(node, store));
        ImportService imports = new ImportService(
                node, checker, admission, new FileComparer(node, new RowHasher(node, store), transfer), replacements);
        ChunkWriter chunkWriter = new ChunkWriter(node, store, replicator);
        SourceReader sourceReader = new SourceReader(node, sources);
        UploadService uploads = new UploadService(node, imports, chunkWriter, columnStore);
        return new IngestServices(
                imports,
                admission,
                uploads,
                new FileLoader(node, imports, sourceReader, chunkWriter, columnStore),
                new FileDigester(node, sourceReader),
                new DatasetGenerator(node, imports, checker, chunkWriter, replicator),
                sourceReader,
                new PartStore(node, uploads, sourceReader, chunkWriter, columnStore));
    }
}
