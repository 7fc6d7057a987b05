package org.gngtree.core.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.SplittableRandom;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.search.IndependentScan;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.QueryGenerator;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.TestIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalIndexTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({
        "0,4,100000000",
        "3000,1,100000000",
        "3000,4,100000000",
        "3000,1,20000",
        "3000,4,20000",
        "3000,1,0",
        "3000,4,0"
    })
    void answersEqualTheScan(int rowCount, int threadCount, long memoryBytes) throws IOException {
        RowBlock rows = writeIndex(rowCount);
        QueryGenerator generator = new QueryGenerator(new SplittableRandom(2), InputKind.LATTICE, rows);
        try (LocalIndex index = new LocalIndex(directory, memoryBytes)) {
            for (int trial = 0; trial < 100; trial++) {
                Query query = generator.generateQuery();
                assertThat(index.search(query, threadCount)).isEqualTo(IndependentScan.scanRows(rows, query));
            }
            assertThatThrownBy(() -> index.search(new Query.Knn(new float[2], 1), threadCount))
                    .hasMessage("the query has dimension 2, but the rows have dimension 6");
        }
    }

    @Test
    void namesTheCauseWhenOpeningFails() throws IOException {
        assertThatThrownBy(() -> LocalIndex.open(directory)).hasMessageContaining("is not an index directory");
        writeIndex(3000);
        Files.write(LocalIndex.getIndexPath(directory, 1), Files.readAllBytes(LocalIndex.getIndexPath(directory, 0)));
        assertThatThrownBy(() -> LocalIndex.open(directory))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("index-00001");
        Files.write(
                LocalIndex.getRowFilePath(directory, 0), Files.readAllBytes(LocalIndex.getRowFilePath(directory, 1)));
        assertThatThrownBy(() -> LocalIndex.open(directory))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("rows-00000");
    }

    @Test
    void namesAnIndexFileThatIsDamagedAfterItsCodesArePagedOut() throws IOException {
        writeIndex(3000);
        try (LocalIndex index = new LocalIndex(directory, 50_000)) {
            Path path = LocalIndex.getIndexPath(directory, 0);
            Files.write(path, new byte[(int) Files.size(path)]);
            assertThatThrownBy(() -> index.search(new Query.Knn(new float[6], 3000), 1))
                    .isInstanceOf(CorruptDataException.class)
                    .hasMessageContaining("index-00000: the codes at position");
        }
    }

    @Test
    void answersWithAbsentDamagedAndForeignCellFiles() throws IOException {
        RowBlock rows = writeIndex(TestIndex.generateRows(InputKind.CLUSTERS, 3000, 6));
        Files.move(
                LocalIndex.getCellFilePath(directory, 0),
                LocalIndex.getCellFilePath(directory, 1),
                StandardCopyOption.REPLACE_EXISTING);
        Files.write(LocalIndex.getCellFilePath(directory, 2), new byte[0]);
        QueryGenerator generator = new QueryGenerator(new SplittableRandom(2), InputKind.CLUSTERS, rows);
        try (LocalIndex index = LocalIndex.open(directory)) {
            for (int shard = 3; shard < index.getManifest().getPlan().getShardCount(); shard++) {
                Path path = LocalIndex.getCellFilePath(directory, shard);
                Files.write(path, new byte[(int) Files.size(path)]);
            }
            for (int trial = 0; trial < 100; trial++) {
                Query box = generator.generateBox(-1, Query.MAX_HIT_COUNT);
                assertThat(index.search(box, 2)).isEqualTo(IndependentScan.scanRows(rows, box));
            }
        }
    }

    private RowBlock writeIndex(int rowCount) throws IOException {
        return writeIndex(TestIndex.generateRows(InputKind.LATTICE, rowCount, 6));
    }

    private RowBlock writeIndex(RowBlock rows) throws IOException {
        TestIndex index = TestIndex.build(rows, 32, 300);
        Files.write(LocalIndex.getManifestPath(directory), index.manifest().toBytes());
        for (int shard = 0; shard < index.subtrees().size(); shard++) {
            new LocalShard(directory, shard)
                    .writeFiles(TestIndex.createContent(index.subtrees().get(shard)));
        }
        return rows;
    }
}
