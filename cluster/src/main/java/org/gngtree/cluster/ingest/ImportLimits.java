package org.gngtree.cluster.ingest;

import java.util.List;
import org.gngtree.api.ImportedFile;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.runtime.RequestMemory;
import org.jspecify.annotations.Nullable;

/** The limits that apply to every way of importing rows. */
final class ImportLimits {
    static final int MAX_CHUNK_COUNT = 1 << 20;

    /** A task, its result and the dispatcher's records of it. */
    private static final int BYTES_PER_TASK = 512;

    private ImportLimits() {}

    /** Counts {@code taskCount} tasks in the memory of the current request, before they are created, or refuses the request. */
    static void reserveTaskMemory(long taskCount) {
        RequestMemory.findCurrent().ifPresent(memory -> memory.addBytes(taskCount * BYTES_PER_TASK));
    }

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

    /** Returns the {@code elements} of the optional request field {@code field}, none of which may be null. */
    static <T> List<T> validateList(String field, @Nullable List<T> elements) {
        return elements == null
                ? List.of()
                : elements.stream()
                        .map(element -> Arguments.checkPresent("each of " + field, element))
                        .toList();
    }
}
