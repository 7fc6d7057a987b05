package org.gngtree.system.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** The hashes of one node's files at one time, by file name. {@code source} names the listing in messages. */
public record FileListing(String source, Map<String, String> hashes) {
    /** Reads the output of {@code sha256sum}: a hash and a path per line. */
    public static FileListing read(Path file) throws IOException {
        Map<String, String> hashes = new TreeMap<>();
        for (String line : Files.readAllLines(file)) {
            if (line.isBlank()) {
                continue;
            }
            String[] fields = line.strip().split("\\s+\\*?", 2);
            if (fields.length != 2) {
                throw new IOException(file + ": expected a hash and a path, got '" + line + "'");
            }
            hashes.put(fields[1].substring(fields[1].lastIndexOf('/') + 1), fields[0]);
        }
        return new FileListing(file.toString(), hashes);
    }
}
