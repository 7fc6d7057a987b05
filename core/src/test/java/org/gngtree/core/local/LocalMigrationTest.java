package org.gngtree.core.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.migration.ReleasedIndexes;
import org.gngtree.core.search.IndependentScan;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.QueryGenerator;
import org.gngtree.core.shard.ColumnEncoder;
import org.gngtree.core.shard.IndexFormat;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.ShardContent;
import org.gngtree.core.tree.Subtree;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Opens local indexes of release 0.1.0, and expects the files that a new build of the same rows writes. */
class LocalMigrationTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @EnumSource
    void convertedFilesEqualRebuiltOnesAndAnswerExactly(InputKind kind) throws IOException {
        Path indexDirectory = writeDirectory(ReleasedIndexes.readFiles(kind));
        RowBlock rows = ReleasedIndexes.generateRows(kind);
        QueryGenerator generator = new QueryGenerator(new SplittableRandom(2), kind, rows);
        try (LocalIndex index = LocalIndex.open(indexDirectory)) {
            for (int trial = 0; trial < 30; trial++) {
                Query query = generator.generateQuery();
                assertThat(index.search(query, 2)).isEqualTo(IndependentScan.scanRows(rows, query));
            }
        }
        assertFiles(indexDirectory, buildExpectedFiles(kind));
    }

    /** Shards are converted concurrently, so a crash can leave each of two shards at any step. */
    @Test
    void resumesAfterACrashAtEveryStep() throws IOException {
        Map<String, byte[]> expected = buildExpectedFiles(InputKind.CLUSTERS);
        for (Step first : Step.values()) {
            for (Step second : Step.values()) {
                Map<String, byte[]> files = ReleasedIndexes.readFiles(InputKind.CLUSTERS);
                files.put("conversion.lock", new byte[0]);
                applySteps(files, expected, "00000", first);
                applySteps(files, expected, "00001", second);
                Path indexDirectory = writeDirectory(files);
                LocalIndex.open(indexDirectory).close();
                assertFiles(indexDirectory, expected);
            }
        }
    }

    @Test
    void concurrentOpensAllSucceed() throws IOException {
        Path indexDirectory = writeDirectory(ReleasedIndexes.readFiles(InputKind.CLUSTERS));
        try (TaskPool pool = new TaskPool(Executors.newFixedThreadPool(4))) {
            for (LocalIndex index : pool.mapAll(Collections.nCopies(4, indexDirectory), LocalIndex::open)) {
                index.close();
            }
        }
        assertFiles(indexDirectory, buildExpectedFiles(InputKind.CLUSTERS));
    }

    @Test
    void damagedShardFileIsNamedAndKept() throws IOException {
        Map<String, byte[]> files = ReleasedIndexes.readFiles(InputKind.CLUSTERS);
        files.get("shard-00001")[100] ^= 1;
        Path indexDirectory = writeDirectory(files);
        assertThatThrownBy(() -> LocalIndex.open(indexDirectory))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("shard-00001");
        assertThat(indexDirectory.resolve("shard-00001")).hasBinaryContent(files.get("shard-00001"));
    }

    private static void applySteps(
            Map<String, byte[]> files, Map<String, byte[]> converted, String number, Step lastStep) {
        String rows = "rows-" + number;
        String index = "index-" + number;
        String cells = "cells-" + number;
        for (Step step : EnumSet.range(Step.READ_SHARD, lastStep)) {
            switch (step) {
                case READ_SHARD -> {}
                case START_ROW_FILE -> files.put(rows, Arrays.copyOf(converted.get(rows), 100));
                case FINISH_ROW_FILE -> files.put(rows, converted.get(rows));
                case START_INDEX -> files.put(index, new byte[converted.get(index).length]);
                case FINISH_INDEX -> files.put(index, converted.get(index));
                case START_CELL_FILE -> files.put(cells, Arrays.copyOf(converted.get(cells), 100));
                case FINISH_CELL_FILE -> files.put(cells, converted.get(cells));
                case DELETE_SHARD -> files.remove("shard-" + number);
            }
        }
    }

    private Map<String, byte[]> buildExpectedFiles(InputKind kind) throws IOException {
        Path output = writeDirectory(
                Map.of("manifest", ReleasedIndexes.readFiles(kind).get("manifest")));
        List<List<Subtree>> subtrees = ReleasedIndexes.buildIndex(kind).subtrees();
        for (int shard = 0; shard < subtrees.size(); shard++) {
            new LocalShard(output, shard)
                    .writeFiles(ShardContent.create(IndexFormat.MONOLITHIC, subtrees.get(shard), ColumnEncoder.NONE));
        }
        return ReleasedIndexes.readDirectory(output);
    }

    private Path writeDirectory(Map<String, byte[]> files) throws IOException {
        Path output = Files.createTempDirectory(directory, "index");
        for (Map.Entry<String, byte[]> file : files.entrySet()) {
            Files.write(output.resolve(file.getKey()), file.getValue());
        }
        return output;
    }

    private static void assertFiles(Path indexDirectory, Map<String, byte[]> expected) throws IOException {
        assertThat(ReleasedIndexes.readDirectory(indexDirectory)).containsExactlyEntriesOf(expected);
    }

    private enum Step {
        READ_SHARD,
        START_ROW_FILE,
        FINISH_ROW_FILE,
        START_INDEX,
        FINISH_INDEX,
        START_CELL_FILE,
        FINISH_CELL_FILE,
        DELETE_SHARD
    }
}
