package org.gngtree.cluster.raft;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.gngtree.core.io.Checksums;
import org.gngtree.core.io.DurableFiles;
import org.jspecify.annotations.Nullable;

/**
 * The valid prefix of a Ratis log segment. Ratis refuses to start after a torn write, and its lenient mode leaves gaps
 * in the log, so segments are checked here first.
 *
 * <p>A segment is the header "RaftLog1", then records, then zeros. A record is a varint size, a {@link LogEntryProto}
 * and the big-endian CRC32C of both.
 *
 * @param terms the term of each valid entry, from {@code firstIndex} on
 * @param configuration the last valid configuration entry
 * @param validBytes the header and the valid records
 * @param damaged whether entries are unreadable that may have been fsynced; false for a torn write at the end
 */
record SegmentFile(
        Path file,
        long firstIndex,
        List<Long> terms,
        @Nullable LogEntryProto configuration,
        byte[] validBytes,
        boolean damaged) {
    private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);
    private static final int SECTOR_SIZE = 512;
    private static final Pattern FILE_NAME = Pattern.compile("log_(?:inprogress_)?(\\d{1,18})(?:-(\\d{1,18}))?");

    /** Returns the segments in {@code directory} in log order. */
    static List<SegmentFile> readDirectory(Path directory) throws IOException {
        List<SegmentFile> segments = new ArrayList<>();
        for (Path file : DurableFiles.listDirectory(directory)) {
            Matcher name = FILE_NAME.matcher(file.getFileName().toString());
            if (name.matches()) {
                long lastIndex = name.group(2) == null ? Long.MAX_VALUE : Long.parseLong(name.group(2));
                segments.add(readFile(file, Long.parseLong(name.group(1)), lastIndex));
            }
        }
        segments.sort(Comparator.comparingLong(SegmentFile::firstIndex));
        return segments;
    }

    /**
     * Returns the names of the segments that show a mix of two copies of the log. A segment is closed or truncated by a rename, so
     * no crash leaves two with the same first index, or an open one before another.
     */
    static List<String> listMixedSegments(Path directory) throws IOException {
        List<SegmentFile> segments = readDirectory(directory);
        return segments.stream()
                .filter(segment -> !segment.terms.isEmpty() && segments.stream().anyMatch(segment::isOverlappedBy))
                .map(segment -> segment.file.getFileName().toString())
                .toList();
    }

    private boolean isOverlappedBy(SegmentFile other) {
        return !other.file.equals(file)
                && (isOpenSegment(file) ? other.firstIndex >= firstIndex : other.firstIndex == firstIndex);
    }

    /** Returns whether {@code file} is the segment that Ratis appends to. */
    static boolean isOpenSegment(Path file) {
        Matcher name = FILE_NAME.matcher(file.getFileName().toString());
        return name.matches() && name.group(2) == null;
    }

    /** Writes a closed segment that holds only {@code entry}. */
    static void writeFile(Path directory, LogEntryProto entry) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        entry.writeDelimitedTo(output);
        byte[] record = output.toByteArray();
        ByteBuffer content = ByteBuffer.allocate(HEADER.length + record.length + Integer.BYTES);
        content.put(HEADER).put(record).putInt(Checksums.computeCrc(record, 0, record.length));
        DurableFiles.writeFile(
                directory.resolve(formatClosedName(entry.getIndex(), entry.getIndex())), content.array());
    }

    /** Returns the valid entries. */
    List<LogEntryProto> parseEntries() throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        for (int offset = HEADER.length;
                entries.size() < terms.size();
                offset += computeRecordSize(entries.getLast())) {
            entries.add(Objects.requireNonNull(parseRecord(validBytes, offset)));
        }
        return entries;
    }

    long getLastIndex() {
        return firstIndex + terms.size() - 1;
    }

    /**
     * Replaces the file by a closed segment with its valid prefix, and returns the new path. The bytes are written
     * again because a failed fsync leaves them readable in the page cache, from which no later fsync writes them.
     */
    Path closeFile() throws IOException {
        DurableFiles.writeFile(file, validBytes);
        return Files.move(
                file,
                file.resolveSibling(formatClosedName(firstIndex, getLastIndex())),
                StandardCopyOption.ATOMIC_MOVE);
    }

    private static SegmentFile readFile(Path file, long firstIndex, long lastIndex) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        boolean hasHeader =
                bytes.length >= HEADER.length && Arrays.equals(HEADER, 0, HEADER.length, bytes, 0, HEADER.length);
        List<Long> terms = new ArrayList<>();
        LogEntryProto configuration = null;
        int offset = HEADER.length;
        while (hasHeader && firstIndex + terms.size() <= lastIndex) {
            LogEntryProto entry = parseRecord(bytes, offset);
            if (entry == null || entry.getIndex() != firstIndex + terms.size()) {
                break;
            }
            terms.add(entry.getTerm());
            configuration = entry.hasConfigurationEntry() ? entry : configuration;
            offset += computeRecordSize(entry);
        }
        boolean damaged =
                lastIndex == Long.MAX_VALUE ? isDamagedAt(bytes, offset) : firstIndex + terms.size() <= lastIndex;
        return new SegmentFile(file, firstIndex, terms, configuration, Arrays.copyOf(bytes, offset), damaged);
    }

    /**
     * One write holds many records, and a power loss can keep any of its sectors. The others still hold the preallocated
     * zeros, so a valid record after an invalid one proves damage only if no such sector lies between them.
     */
    private static boolean isDamagedAt(byte[] bytes, int offset) throws IOException {
        boolean isSectorZero = true;
        for (int index = offset; index < bytes.length; index++) {
            if (parseRecord(bytes, index) != null) {
                return true;
            }
            isSectorZero = bytes[index] == 0 && (isSectorZero || index % SECTOR_SIZE == 0);
            if (isSectorZero && (index + 1) % SECTOR_SIZE == 0) {
                return false;
            }
        }
        return false;
    }

    /** Returns null unless a record with a correct checksum starts at {@code offset}. */
    private static @Nullable LogEntryProto parseRecord(byte[] bytes, int offset) throws IOException {
        long entrySize = 0;
        int entryOffset = offset;
        boolean continued = true;
        for (int shift = 0; continued && shift < Integer.SIZE && entryOffset < bytes.length; shift += 7) {
            entrySize |= (bytes[entryOffset] & 0x7FL) << shift;
            continued = bytes[entryOffset++] < 0;
        }
        // An entry starts with the tag of its term. This test spares the checksum at most offsets of a damaged file.
        if (continued
                || entrySize == 0
                || entryOffset + entrySize + Integer.BYTES > bytes.length
                || bytes[entryOffset] != LogEntryProto.TERM_FIELD_NUMBER << 3) {
            return null;
        }
        int endOffset = entryOffset + (int) entrySize;
        return ByteBuffer.wrap(bytes).getInt(endOffset) == Checksums.computeCrc(bytes, offset, endOffset - offset)
                ? LogEntryProto.parser().parseFrom(bytes, entryOffset, (int) entrySize)
                : null;
    }

    private static int computeRecordSize(LogEntryProto entry) {
        int entrySize = entry.getSerializedSize();
        return CodedOutputStream.computeUInt32SizeNoTag(entrySize) + entrySize + Integer.BYTES;
    }

    private static String formatClosedName(long firstIndex, long lastIndex) {
        return "log_" + firstIndex + "-" + lastIndex;
    }
}
