package org.gngtree.api;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongConsumer;

/** The local, shared or S3 directory of one export. An implementation is thread-safe. */
public interface ExportDirectory {
    /** Readers of Parquet directories ignore a name that starts with an underscore. */
    String MANIFEST_NAME = "_manifest.json";

    /** Returns the path or URL, for messages. */
    String getLocation();

    /** Returns the names of all entries, or nothing if the directory does not exist. */
    List<String> listNames() throws IOException;

    /** Returns nothing if the file does not exist. Refuses one above {@link ExportApi#MAX_FILE_BYTES}. */
    default Optional<byte[]> readFile(String name) throws IOException {
        return readFile(name, size -> {});
    }

    /** The same, but first passes the size to {@code sizeCheck}, which can refuse the file. */
    Optional<byte[]> readFile(String name, LongConsumer sizeCheck) throws IOException;

    /** Creates or replaces a file atomically and durably, with the directory if necessary. */
    default void writeFile(String name, byte[] contents) throws IOException {
        String temporaryName = createTemporaryName(name);
        try {
            createFile(temporaryName, contents);
            renameFile(temporaryName, name);
        } finally {
            deleteFile(temporaryName);
        }
    }

    /** Creates the new file {@code temporaryName}, with the directory if necessary. A failure can leave a part of it. */
    void createFile(String temporaryName, byte[] contents) throws IOException;

    /** Replaces the file {@code name} atomically and durably. Fails if the directory that is now at this location lacks {@code temporaryName}. */
    void renameFile(String temporaryName, String name) throws IOException;

    /** Deletes a file if it exists. */
    void deleteFile(String name) throws IOException;

    /** Returns a file of a complete export, or throws {@link ErrorCode#INVALID_REQUEST}. */
    default byte[] requireFile(String name) throws IOException {
        return requireFile(name, size -> {});
    }

    default byte[] requireFile(String name, LongConsumer sizeCheck) throws IOException {
        return readFile(name, sizeCheck).orElseThrow(() -> createIncompleteError(name));
    }

    /** Throws {@link ErrorCode#INVALID_REQUEST} unless the directory has all {@code names}. */
    default void checkComplete(List<String> names) throws IOException {
        Set<String> presentNames = Set.copyOf(listNames());
        for (String name : names) {
            if (!presentNames.contains(name)) {
                throw createIncompleteError(name);
            }
        }
    }

    /** Throws {@link ErrorCode#CONFLICT} if an entry is not one of {@code ownNames}, and returns the temporary files of those. */
    default List<String> checkEmptyExcept(Set<String> ownNames) throws IOException {
        List<String> temporaryNames = new ArrayList<>();
        for (String name : listNames()) {
            int suffixOffset = name.lastIndexOf('.');
            if (name.startsWith(".") && suffixOffset > 0 && ownNames.contains(name.substring(1, suffixOffset))) {
                temporaryNames.add(name);
            } else if (!ownNames.contains(name)) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        getLocation() + " contains " + name + "; an export needs a new or empty directory");
            }
        }
        return temporaryNames;
    }

    /** Returns a name for the temporary file of {@link #writeFile}. */
    static String createTemporaryName(String name) {
        return "." + name + "." + UUID.randomUUID();
    }

    /** Returns {@code size}, or throws if a file {@code name} of that size cannot belong to an export, or {@code sizeCheck} refuses it. */
    static int checkSize(String name, long size, LongConsumer sizeCheck) {
        if (size > ExportApi.MAX_FILE_BYTES) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    name + " has " + size + " bytes; the limit is " + ExportApi.MAX_FILE_BYTES);
        }
        sizeCheck.accept(size);
        return (int) size;
    }

    private ApiException createIncompleteError(String name) {
        return new ApiException(
                ErrorCode.INVALID_REQUEST, getLocation() + " is not a complete export: it lacks " + name);
    }
}
