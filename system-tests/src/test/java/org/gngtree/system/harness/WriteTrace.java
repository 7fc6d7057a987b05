package org.gngtree.system.harness;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Emulates a power loss from the trace that {@code fault_injection.c} writes: every write that no fsync followed is
 * discarded. Appended bytes are cut off and overwritten bytes become zeros. Creations, renames and deletions stay.
 */
final class WriteTrace {
    private WriteTrace() {}

    /** Damages the files of a stopped node, empties the trace, and returns how many files had unsynced writes. */
    static int discardUnsyncedWrites(Path traceFile, Path dataDirectory) throws IOException {
        Map<Long, List<Write>> unsyncedWrites = new HashMap<>();
        for (String line : Files.readAllLines(traceFile)) {
            long[] fields = Arrays.stream(line.substring(2).split(" "))
                    .mapToLong(Long::parseLong)
                    .toArray();
            if (line.startsWith("S")) {
                unsyncedWrites.remove(fields[0]);
            } else {
                unsyncedWrites
                        .computeIfAbsent(fields[0], _ -> new ArrayList<>())
                        .add(new Write(fields[1], fields[2], fields[3]));
            }
        }
        int fileCount = 0;
        for (Path file : NodeDisk.listFiles(dataDirectory)) {
            List<Write> writes = unsyncedWrites.get((Long) Files.getAttribute(file, "unix:ino"));
            if (writes != null) {
                undoWrites(file, writes);
                fileCount++;
            }
        }
        Files.delete(traceFile);
        return fileCount;
    }

    private static void undoWrites(Path file, List<Write> writes) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            for (Write write : writes.reversed()) {
                channel.truncate(write.previousSize());
                long overwrittenLength = Math.min(write.length(), channel.size() - write.offset());
                if (overwrittenLength > 0) {
                    channel.write(ByteBuffer.allocate((int) overwrittenLength), write.offset());
                }
            }
        }
    }

    private record Write(long offset, long length, long previousSize) {}
}
