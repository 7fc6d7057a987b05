package org.gngtree.formats.numpy;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.storage.ReadOnlyChannel;

/**
 * The decompressed bytes of one ZIP entry, for heap buffers. The position can only advance. The read that reaches the
 * end verifies the entry's CRC-32.
 */
final class ZipEntryChannel extends ReadOnlyChannel {
    private final String location;
    private final ZipArchiveEntry entry;
    private final CRC32 checksum = new CRC32();
    private final InputStream stream;
    private long streamPosition;

    ZipEntryChannel(String location, ZipFile archive, ZipArchiveEntry entry) throws IOException {
        this.location = location;
        this.entry = entry;
        stream = new CheckedInputStream(archive.getInputStream(entry), checksum);
    }

    @Override
    public int read(ByteBuffer destination) throws IOException {
        if (position() < streamPosition) {
            throw new IllegalStateException("the position must be at least " + streamPosition + ", got " + position());
        }
        int byteCount;
        try {
            stream.skipNBytes(position() - streamPosition);
            byteCount = stream.read(
                    destination.array(), destination.arrayOffset() + destination.position(), destination.remaining());
        } catch (ZipException | EOFException exception) {
            throw new InvalidVectorFileException(location, entry.getName() + " is damaged: " + exception);
        }
        if (byteCount > 0) {
            destination.position(destination.position() + byteCount);
            position(position() + byteCount);
        }
        streamPosition = position();
        if (position() == size() && checksum.getValue() != entry.getCrc()) {
            throw new InvalidVectorFileException(location, entry.getName() + " is damaged: its CRC-32 does not match");
        }
        return byteCount;
    }

    @Override
    public long size() {
        return entry.getSize();
    }

    @Override
    public void close() throws IOException {
        super.close();
        stream.close();
    }
}
