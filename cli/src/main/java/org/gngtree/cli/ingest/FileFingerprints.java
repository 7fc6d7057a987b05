package org.gngtree.cli.ingest;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Gatherers;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DigestRequest;
import org.gngtree.api.FileIdentity;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.ContentDigest;
import org.gngtree.formats.storage.InputFile;

/** The fingerprints of the files of one command. They depend on the bytes and the read options, not on path or time. */
final class FileFingerprints implements AutoCloseable {
    private static final int THREAD_COUNT = 8;
    private static final int OPTIONS_DIGEST_LENGTH = 16;

    /** So many locations of the maximum length fit one request. */
    private static final int FILES_PER_REQUEST = 1000;

    private final FutureTask<Map<InputFile, String>> digestTask;
    private final String optionsDigest;
    private final boolean hasDefaultOptions;

    /** Starts to read all of {@code inputs}, or has the workers read them, while the command connects and inspects them. */
    FileFingerprints(ClusterApi client, FileImport.Settings settings, List<InputFile> inputs) {
        digestTask = new FutureTask<>(() -> digestInputs(client, settings, inputs));
        Thread.startVirtualThread(digestTask);
        optionsDigest = digestOptions(settings.readOptions());
        // The digest does not tell --parse-values=false from an absent option.
        hasDefaultOptions = optionsDigest.equals(digestOptions(ReadOptions.DEFAULT))
                && settings.readOptions().parsesValues() == null;
    }

    private static Map<InputFile, String> digestInputs(
            ClusterApi client, FileImport.Settings settings, List<InputFile> inputs) throws IOException {
        Map<InputFile, String> digests = new HashMap<>();
        for (List<InputFile> batch :
                inputs.stream().gather(Gatherers.windowFixed(FILES_PER_REQUEST)).toList()) {
            List<DigestRequest.SizedFile> files = new ArrayList<>();
            for (InputFile input : batch) {
                files.add(new DigestRequest.SizedFile(
                        input.getAbsoluteLocation(), input.getRevision(), ContentDigest.readSize(input)));
            }
            List<String> batchDigests = settings.readsOnWorkers()
                    ? client.digestFiles(new DigestRequest(files, settings.createS3Settings()))
                    : ContentDigest.digestFiles(
                            files.stream().map(DigestRequest.SizedFile::size).toList(),
                            segments -> digestSegments(batch, segments));
            for (int index = 0; index < batch.size(); index++) {
                digests.put(batch.get(index), batchDigests.get(index));
            }
        }
        return digests;
    }

    String getFingerprint(InputFile input) {
        return getContentPrefix(input) + optionsDigest;
    }

    /** Returns the part of the fingerprint that does not depend on the read options. */
    String getContentPrefix(InputFile input) {
        return FileIdentity.CONTENT_FINGERPRINT_PREFIX
                + Objects.requireNonNull(awaitDigests().get(input)) + ":";
    }

    /** Returns whether the command has no option that changes the rows or labels of a file. */
    boolean hasDefaultOptions() {
        return hasDefaultOptions;
    }

    @Override
    public void close() {
        digestTask.cancel(true);
    }

    private Map<InputFile, String> awaitDigests() {
        try {
            return digestTask.get();
        } catch (ExecutionException exception) {
            throw switch (exception.getCause()) {
                case IOException failure -> new UncheckedIOException(failure);
                case RuntimeException failure -> failure;
                case null, default -> new IllegalStateException(exception);
            };
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new UncheckedIOException(new InterruptedIOException("the import was interrupted"));
        }
    }

    private static List<byte[]> digestSegments(List<InputFile> inputs, List<ContentDigest.Segment> segments) {
        return segments.stream()
                .gather(Gatherers.<ContentDigest.Segment, byte[]>mapConcurrent(THREAD_COUNT, segment -> {
                    try {
                        return segment.computeDigest(inputs.get(segment.fileIndex()));
                    } catch (IOException exception) {
                        throw new UncheckedIOException(exception);
                    }
                }))
                .toList();
    }

    /** Covers the options that change the rows or labels of a valid file. */
    private static String digestOptions(ReadOptions options) {
        String text = ApiJson.MAPPER.writeValueAsString(Arrays.asList(
                options.vectorColumns(),
                options.ignoredColumns(),
                options.labelColumn(),
                options.hasHeader(),
                options.hasDecimalComma(),
                Boolean.FALSE.equals(options.hasQuotes()),
                Boolean.TRUE.equals(options.normalizes())));
        // The options that release 0.4.0 lacks leave its digests unchanged unless they are set.
        if (!options.attributeColumns().isEmpty()
                || !options.columnMap().isEmpty()
                || options.separator() != null
                || options.hasUnitsRow()) {
            text += ApiJson.MAPPER.writeValueAsString(Arrays.asList(
                    options.attributeColumns(),
                    new TreeMap<>(options.columnMap()),
                    options.separator(),
                    options.hasUnitsRow()));
        }
        // Release 0.5.0 stored the text, as --parse-values=false does.
        if (Boolean.TRUE.equals(options.parsesValues())) {
            text += "parse-values";
        }
        return ContentDigest.digestText(text).substring(0, OPTIONS_DIGEST_LENGTH);
    }
}
