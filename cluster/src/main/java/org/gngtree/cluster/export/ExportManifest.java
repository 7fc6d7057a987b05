package org.gngtree.cluster.export;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SortedSet;
import java.util.regex.Pattern;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExportApi;
import org.gngtree.api.ExportDirectory;
import org.gngtree.api.ExportSummary;
import org.gngtree.api.ImportSession;
import org.gngtree.api.PartDigests;
import org.gngtree.cluster.catalog.ExportedFile;
import org.gngtree.cluster.catalog.ExportedPart;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.runtime.Scheduler;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * The JSON file that completes an export. Its first field is the SHA-256 of all bytes after that field's line.
 *
 * @param exportTag is also in the name of each part
 * @param seed with {@code leafSize}, the parameters of the latest version, if there is one; a restore does not use them
 * @param lostContentHashes see {@link org.gngtree.cluster.catalog.DatasetEdits#lostContentHashes}
 */
@JsonIgnoreProperties(ExportManifest.DIGEST_FIELD)
record ExportManifest(
        int format,
        String exportTag,
        String dataset,
        long revision,
        long rowCount,
        long nextRowId,
        DatasetSchema schema,
        @Nullable Long seed,
        @Nullable Integer leafSize,
        List<ExportedPart> parts,
        List<ExportedFile> files,
        @Nullable SortedSet<Long> lostContentHashes) {
    static final int FORMAT_INITIAL = 1;
    static final int FORMAT_FILE_STATES = 2;
    static final Pattern DIGEST_PATTERN = Pattern.compile("[0-9a-f]{64}");

    static final String DIGEST_FIELD = "sha256";
    private static final int FIRST_LINE_BYTES = createFirstLine("0".repeat(64)).length;
    private static final Pattern PART_NAME = Pattern.compile("part-[0-9a-f-]+\\.parquet");

    private static final int BYTES_PER_RECORD = 64;

    /** A build sorts ids of at most 48 bits. */
    private static final long MAX_ROW_ID = (1L << 48) - 1;

    /** Indexes are padded, so that the order of the names is that of the ids. */
    static String formatPartName(String exportTag, int index) {
        return String.format(Locale.ROOT, "part-%07d-%s.parquet", index, exportTag);
    }

    /** Returns the lowest format that can describe the arguments, so that earlier releases restore what they can. */
    static int selectFormat(
            DatasetSchema schema, List<ExportedFile> files, @Nullable SortedSet<Long> lostContentHashes) {
        return lostContentHashes != null
                        || schema.columnLengths() != null
                        || files.stream().anyMatch(file -> file.state() != null)
                ? FORMAT_FILE_STATES
                : FORMAT_INITIAL;
    }

    byte[] toBytes() {
        byte[] json = ApiJson.MAPPER.writeValueAsBytes(this);
        return ByteBuffer.allocate(FIRST_LINE_BYTES + json.length - 1)
                .put(createFirstLine(PartDigests.computeDigest(json, 1)))
                .put(json, 1, json.length - 1)
                .array();
    }

    /** Like {@link #fromBytes}, but first counts the result in {@code memory}. */
    static ExportManifest parseBytes(byte[] bytes, RequestMemory memory, Scheduler scheduler) {
        long byteCount = 0;
        for (byte character : bytes) {
            byteCount += character == '{' || character == '[' ? BYTES_PER_RECORD : Character.BYTES;
        }
        memory.acquireBytes(byteCount);
        return scheduler.runWork(Scheduler.WorkClass.UPLOAD, () -> fromBytes(bytes));
    }

    /** Throws {@link ErrorCode#INVALID_REQUEST} unless {@code bytes} are an intact manifest that this release can restore. */
    static ExportManifest fromBytes(byte[] bytes) {
        if (bytes.length <= FIRST_LINE_BYTES
                || !Arrays.equals(
                        createFirstLine(PartDigests.computeDigest(bytes, FIRST_LINE_BYTES)),
                        Arrays.copyOf(bytes, FIRST_LINE_BYTES))) {
            throw createError("is damaged or was edited: it differs from the " + DIGEST_FIELD + " in its first line");
        }
        ExportManifest manifest;
        boolean isConsistent;
        try {
            int format = ApiJson.MAPPER.readValue(bytes, Header.class).format;
            if (format < FORMAT_INITIAL || format > FORMAT_FILE_STATES) {
                throw createError("has format " + format + ", but this release reads formats " + FORMAT_INITIAL + " to "
                        + FORMAT_FILE_STATES);
            }
            manifest = ApiJson.MAPPER.readValue(bytes, ExportManifest.class);
            isConsistent = manifest.hasRequiredFields() && manifest.hasValidParts() && manifest.hasValidFiles();
        } catch (JacksonException exception) {
            throw createError("is invalid: " + exception.getOriginalMessage());
        }
        if (!isConsistent) {
            throw createError("is invalid: it lacks a field, or its parts, files and ids contradict each other");
        }
        return manifest;
    }

    ExportSummary toSummary() {
        return new ExportSummary(dataset, revision, rowCount, parts.size());
    }

    List<String> listPartNames() {
        return parts.stream().map(ExportedPart::name).toList();
    }

    private boolean hasRequiredFields() {
        return schema != null
                && parts != null
                && files != null
                && parts.stream().allMatch(part -> part != null && part.name() != null && part.sha256() != null)
                && files.stream()
                        .allMatch(file -> file != null
                                && file.identity() != null
                                && file.identity().name() != null
                                && file.identity().state() == null
                                && file.identity().chunks() != null
                                && !file.identity().chunks().contains(null));
    }

    private boolean hasValidParts() {
        long nextId = 0;
        for (ExportedPart part : parts) {
            long idCount = part.lastId() - part.firstId() + 1;
            if (!PART_NAME.matcher(part.name()).matches()
                    || part.columnBytes() < 0
                    || part.columnBytes() > ExportApi.MAX_FILE_BYTES
                    || part.rowCount() < 1
                    || (long) part.rowCount() * schema.dimension() * Float.BYTES > ImportSession.MAX_CHUNK_BYTES
                    || part.firstId() < nextId
                    || idCount < part.rowCount()
                    || idCount >= Integer.MAX_VALUE) {
                return false;
            }
            nextId = part.lastId() + 1;
        }
        return nextId <= nextRowId
                && nextRowId <= MAX_ROW_ID
                && parts.stream().mapToLong(ExportedPart::rowCount).sum() == rowCount;
    }

    private boolean hasValidFiles() {
        return files.stream()
                        .allMatch(file -> file.partCount() == 0
                                || (file.partCount() > 0 && !file.identity().removed()))
                && files.stream().mapToLong(ExportedFile::partCount).sum() == parts.size()
                && hasValidMergedFiles();
    }

    /** The files that share a part must follow each other, and account for its ids and rows. */
    private boolean hasValidMergedFiles() {
        int partIndex = 0;
        for (int index = 0; index < files.size(); ) {
            ExportedFile first = files.get(index);
            if (first.mergedRowCount() == null) {
                partIndex += files.get(index++).partCount();
                continue;
            }
            long endRowId = first.firstRowId();
            long rowCount = 0;
            int start = index;
            for (;
                    index < files.size()
                            && files.get(index).mergedRowCount() != null
                            && (index == start || files.get(index).partCount() == 0);
                    index++) {
                ExportedFile file = files.get(index);
                int mergedRowCount = Objects.requireNonNull(file.mergedRowCount());
                long importedRowCount = file.identity().countRows();
                if (file.firstRowId() != endRowId
                        || mergedRowCount < 0
                        || importedRowCount < Math.max(1, mergedRowCount)
                        || importedRowCount > Integer.MAX_VALUE) {
                    return false;
                }
                endRowId += importedRowCount;
                rowCount += mergedRowCount;
            }
            ExportedPart part = first.partCount() == 1 && index - start > 1 ? parts.get(partIndex++) : null;
            if (part == null
                    || part.rowCount() != rowCount
                    || part.firstId() < first.firstRowId()
                    || part.lastId() >= endRowId) {
                return false;
            }
        }
        return true;
    }

    private static byte[] createFirstLine(String digest) {
        return ("{\"" + DIGEST_FIELD + "\":\"" + digest + "\",\n").getBytes(StandardCharsets.US_ASCII);
    }

    private static ApiException createError(String predicate) {
        return new ApiException(ErrorCode.INVALID_REQUEST, ExportDirectory.MANIFEST_NAME + " " + predicate);
    }

    /** What every format has. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    private record Header(int format) {}
}
