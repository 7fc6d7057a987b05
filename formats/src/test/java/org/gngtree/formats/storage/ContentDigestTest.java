package org.gngtree.formats.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContentDigestTest {
    /** Datasets store the digest, so it is pinned to a value that Python's hashlib gives for the documented definition. */
    @Test
    void digestCoversAllSegments(@TempDir Path directory) throws IOException {
        Path path = directory.resolve("rows.fbin");
        try (RandomAccessFile sparse = new RandomAccessFile(path.toFile(), "rw")) {
            sparse.seek(ContentDigest.SEGMENT_BYTES);
            sparse.write(7);
        }
        InputFile file = LocalFile.describeFile(path);
        List<ContentDigest.Segment> expectedSegments =
                List.of(new ContentDigest.Segment(0, 0, 1 << 26), new ContentDigest.Segment(0, 1 << 26, 1));
        List<byte[]> segmentDigests = List.of(
                expectedSegments.getFirst().computeDigest(file),
                expectedSegments.getLast().computeDigest(file));

        List<String> digests = ContentDigest.digestFiles(List.of(ContentDigest.readSize(file)), segments -> {
            assertThat(segments).isEqualTo(expectedSegments);
            return segmentDigests;
        });

        assertThat(digests).containsExactly("432c38a4b5d71e4802c32fc308d87471a6c2d5454b3987fb2f1b3f593c44a7c3");
    }
}
