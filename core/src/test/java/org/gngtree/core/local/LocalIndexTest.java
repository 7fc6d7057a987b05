package org.gngtree.core.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.search.IndependentScan;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.QueryGenerator;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.ShardWriter;
import org.gngtree.core.shard.TestIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalIndexTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({"0,4", "3000,1", "3000,4"})
    void answersEqualTheScan(int rowCount, int threadCount) throws IOException {
        RowBlock rows = writeIndex(rowCount);
        QueryGenerator generator = new QueryGenerator(new SplittableRandom(2), InputKind.LATTICE, rows);
        try (LocalIndex index = LocalIndex.open(directory)) {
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
        Files.write(LocalIndex.getShardPath(directory, 1), Files.readAllBytes(LocalIndex.getShardPath(directory, 0)));
        assertThatThrownBy(() -> LocalIndex.open(directory))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("shard-00001");
    }

    private RowBlock writeIndex(int rowCount) throws IOException {
        RowBlock rows = TestIndex.generateRows(InputKind.LATTICE, rowCount, 6);
        TestIndex index = TestIndex.build(rows, 32, 300);
        Files.write(LocalIndex.getManifestPath(directory), index.manifest().toBytes());
        for (int shard = 0; shard < index.subtrees().size(); shard++) {
            try (OutputStream output = Files.newOutputStream(LocalIndex.getShardPath(directory, shard))) {
                ShardWriter.write(
                        output, LocalIndex.INSTANCE_ID, index.subtrees().get(shard));
            }
        }
        return rows;
    }
}
