package org.gngtree.cluster.ingest;

import org.gngtree.api.ImportedFile;
import org.gngtree.cluster.runtime.Arguments;

/** The limits that apply to every way of importing rows. */
final class ImportLimits {
    static final int MAX_CHUNK_COUNT = 1 << 20;

    private ImportLimits() {}

    static void checkChunkIndex(int chunkIndex) {
        Arguments.checkRange("the chunk index", chunkIndex, 0, MAX_CHUNK_COUNT - 1);
    }

    static void checkFileName(String name) {
        Arguments.checkRange(
                "the length of the file name",
                Arguments.checkPresent("name", name).length(),
                1,
                ImportedFile.MAX_NAME_LENGTH);
    }
}
