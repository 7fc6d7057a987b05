package org.gngtree.benchmarks.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.gngtree.api.ApiJson;
import org.gngtree.api.QueryRequest;
import org.gngtree.formats.storage.ContentDigest;

/**
 * Calibrated range queries and the answers of scans. Both depend on the rows alone, so runs, versions and releases can
 * share them. Every key covers the description of the rows, so one file can serve several datasets. Thread-safe.
 */
public final class ResultCache {
    private static final int FORMAT_VERSION = 2;

    private final String rowDescription;
    private final Map<String, QueryRequest> queries = new ConcurrentHashMap<>();
    private final Map<String, AnswerSummary> scans = new ConcurrentHashMap<>();

    private record Contents(int formatVersion, Map<String, QueryRequest> queries, Map<String, AnswerSummary> scans) {}

    public ResultCache(String rowDescription) {
        this.rowDescription = rowDescription;
    }

    /** Adds the entries of {@code file}, if it exists. */
    public void readFile(Path file) throws IOException {
        if (!Files.exists(file)) {
            return;
        }
        Contents contents = ApiJson.MAPPER.readValue(Files.readAllBytes(file), Contents.class);
        if (contents.formatVersion != FORMAT_VERSION) {
            throw new IllegalArgumentException("%s has format version %d, not %d; delete it"
                    .formatted(file, contents.formatVersion, FORMAT_VERSION));
        }
        queries.putAll(contents.queries);
        scans.putAll(contents.scans);
    }

    public void writeFile(Path file) throws IOException {
        Path temporaryFile = Path.of(file + ".tmp");
        Files.write(temporaryFile, ApiJson.MAPPER.writeValueAsBytes(new Contents(FORMAT_VERSION, queries, scans)));
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Unlike {@link ConcurrentHashMap#computeIfAbsent}, holds no lock while {@code calibration} waits for the cluster. */
    QueryRequest computeQueryIfAbsent(RangeTarget target, Function<RangeTarget, QueryRequest> calibration) {
        String key = createKey(target);
        QueryRequest query = queries.get(key);
        if (query == null) {
            query = calibration.apply(target);
            queries.put(key, query);
        }
        return query;
    }

    public Optional<AnswerSummary> findScan(PrefixScan scan) {
        return Optional.ofNullable(scans.get(createKey(scan)));
    }

    public void putScan(PrefixScan scan, AnswerSummary answer) {
        scans.put(createKey(scan), answer);
    }

    private String createKey(Object value) {
        return ContentDigest.digestText(rowDescription + ApiJson.MAPPER.writeValueAsString(value));
    }
}
