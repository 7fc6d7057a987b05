package org.gngtree.cluster.edit;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.io.Checksums;
import org.gngtree.core.io.FileHeader;
import org.gngtree.core.io.SectionReader;
import org.gngtree.core.io.SectionWriter;
import org.gngtree.core.kernel.Hashes;

/**
 * The immutable file of one edit: the header, and a frame with the {@link IdSet} of the deleted rows. It holds no value of a row, so it
 * can outlive their erasure. Another kind of edit adds a format version with further frames.
 */
public record EditFile(String name, byte[] contents) {
    private static final String FORMAT_NAME = "edit";
    private static final int VERSION_DELETED_IDS = 1;

    /** Encodes the file of import {@code ownerId} for the dataset with {@code datasetKey}; see {@link BlobNames#getEditName}. */
    public static EditFile encodeIds(long ownerId, String datasetKey, IdSet deletedIds) {
        byte[] frame = deletedIds.toBytes();
        long contentHash = Hashes.combine(frame.length, Checksums.computeCrc(frame, 0, frame.length));
        String name = BlobNames.getEditName(ownerId, datasetKey, contentHash);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            new SectionWriter(output, createHeader(name)).writeFrame(frame);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return new EditFile(name, output.toByteArray());
    }

    public IdSet decodeIds() {
        try {
            SectionReader reader = new SectionReader(new ArrayByteSource(contents), createHeader(name));
            byte[] frame = reader.readFrame();
            reader.checkEndOfFile();
            return IdSet.fromBytes(frame);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static FileHeader createHeader(String name) {
        return new FileHeader(FORMAT_NAME, VERSION_DELETED_IDS, name);
    }
}
