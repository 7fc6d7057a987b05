package org.gngtree.cluster.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.gngtree.core.io.Checksums;
import org.gngtree.core.io.DurableFiles;
import org.slf4j.LoggerFactory;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * A file with the big-endian CRC32C of a CBOR value, followed by that value. Polls restore only a value that another
 * member knows, so the file has a copy, which is written first and is therefore never older.
 */
record RecordFile<T>(Path file, Class<T> type) {
    private static final CBORMapper MAPPER = new CBORMapper();

    /**
     * Restores either of the two files from the other. Returns nothing if the file is missing, or both are damaged.
     * A read error may be transient, so it is thrown unless the other file is intact.
     */
    Optional<T> readValue() throws IOException {
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        List<IOException> readErrors = new ArrayList<>();
        Optional<T> value = decodeFile(file, readErrors);
        Optional<T> copiedValue =
                Files.exists(getCopyFile(file)) ? decodeFile(getCopyFile(file), readErrors) : Optional.empty();
        if (value.isEmpty() && copiedValue.isPresent()) {
            DurableFiles.writeFile(file, Files.readAllBytes(getCopyFile(file)));
        } else if (value.isPresent() && copiedValue.isEmpty()) {
            DurableFiles.writeFile(getCopyFile(file), Files.readAllBytes(file));
        } else if (!readErrors.isEmpty()) {
            throw readErrors.getFirst();
        }
        return value.or(() -> copiedValue);
    }

    private Optional<T> decodeFile(Path path, List<IOException> readErrors) {
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(path);
        } catch (IOException error) {
            LoggerFactory.getLogger(RecordFile.class).warn("Cannot read {}: {}", path, error.toString());
            readErrors.add(UnreadableFiles.createReadError(path, error));
            return Optional.empty();
        }
        if (bytes.length <= Integer.BYTES || ByteBuffer.wrap(bytes).getInt() != computeChecksum(bytes)) {
            LoggerFactory.getLogger(RecordFile.class).warn("Ignoring {}, which is corrupt or truncated", path);
            return Optional.empty();
        }
        return Optional.of(MAPPER.readValue(bytes, Integer.BYTES, bytes.length - Integer.BYTES, type));
    }

    void writeValue(T value) throws IOException {
        byte[] encoded = MAPPER.writeValueAsBytes(value);
        ByteBuffer content = ByteBuffer.allocate(Integer.BYTES + encoded.length).put(Integer.BYTES, encoded);
        byte[] bytes = content.putInt(computeChecksum(content.array())).array();
        DurableFiles.writeFile(getCopyFile(file), bytes);
        DurableFiles.writeFile(file, bytes);
    }

    static Path getCopyFile(Path file) {
        return file.resolveSibling(file.getFileName() + ".copy");
    }

    private static int computeChecksum(byte[] bytes) {
        return Checksums.computeCrc(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    }
}
