package org.gngtree.formats.storage;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Identifies a file by its bytes: the SHA-256 of the concatenated SHA-256 digests of its 64 MiB segments. Segments let
 * several threads or workers share one large file. Datasets store these digests, so the definition must not change.
 */
public final class ContentDigest {
    public static final int SEGMENT_BYTES = 64 << 20;

    private static final int BUFFER_BYTES = 1 << 20;

    private ContentDigest() {}

    /** A byte range of the file with index {@code fileIndex}. */
    public record Segment(int fileIndex, long position, int byteCount) {
        public byte[] computeDigest(InputFile file) throws IOException {
            MessageDigest digest = createDigest();
            ByteBuffer buffer = ByteBuffer.allocate(Math.min(BUFFER_BYTES, byteCount));
            try (SeekableByteChannel channel = file.openChannel()) {
                channel.position(position);
                for (int remaining = byteCount; remaining > 0; remaining -= buffer.limit()) {
                    if (channel.read(buffer.clear().limit(Math.min(remaining, BUFFER_BYTES))) < 0) {
                        throw new EOFException(
                                file.getLocation() + ": is shorter than " + (position + byteCount) + " bytes");
                    }
                    digest.update(buffer.flip());
                }
            }
            if (!file.isUnchanged()) {
                throw new IOException(file.getLocation() + ": was modified while it was being read");
            }
            return digest.digest();
        }
    }

    /** Returns the hexadecimal digests of files with {@code fileSizes}. {@code digester} digests all their segments. */
    public static List<String> digestFiles(List<Long> fileSizes, Function<List<Segment>, List<byte[]>> digester) {
        List<Segment> segments = new ArrayList<>();
        for (int fileIndex = 0; fileIndex < fileSizes.size(); fileIndex++) {
            long size = fileSizes.get(fileIndex);
            for (long position = 0; position < size; position += SEGMENT_BYTES) {
                segments.add(new Segment(fileIndex, position, (int) Math.min(SEGMENT_BYTES, size - position)));
            }
        }
        List<byte[]> segmentDigests = digester.apply(segments);
        List<MessageDigest> digests = Stream.generate(ContentDigest::createDigest)
                .limit(fileSizes.size())
                .toList();
        for (int index = 0; index < segments.size(); index++) {
            digests.get(segments.get(index).fileIndex()).update(segmentDigests.get(index));
        }
        return digests.stream()
                .map(digest -> HexFormat.of().formatHex(digest.digest()))
                .toList();
    }

    public static long readSize(InputFile file) throws IOException {
        try (SeekableByteChannel channel = file.openChannel()) {
            return channel.size();
        }
    }

    /** Returns the hexadecimal SHA-256 of {@code text} in UTF-8. */
    public static String digestText(String text) {
        return HexFormat.of().formatHex(createDigest().digest(text.getBytes(StandardCharsets.UTF_8)));
    }

    /** Returns a new SHA-256 digest. */
    public static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("every JDK provides SHA-256", exception);
        }
    }
}
