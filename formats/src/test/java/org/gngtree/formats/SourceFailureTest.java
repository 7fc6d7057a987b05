package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.gngtree.formats.storage.SourceException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An outage of the storage, from whichever read on, is not reported as an invalid file, which would abort an import. */
class SourceFailureTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "int32.npy",
                "compressed.npz",
                "column-major.npz",
                "contiguous.hdf5",
                "chunked-gzip.hdf5",
                "lists.parquet",
                "wide-lists.csv",
                "pandas.csv.gz",
                "pandas.jsonl.gz"
            })
    void outageIsNotAnInvalidFile(String name) throws IOException {
        InputFile file = LocalFile.describeFile(SampleRows.getResource(name));
        float[] values = null;
        int failureCount = 0;
        while (values == null) {
            try {
                values = SampleRows.readValues(
                        VectorFiles.open(List.of(limitReads(file, failureCount)), SampleRows.INTEGER_OPTIONS));
            } catch (SourceException expected) {
                failureCount++;
            }
        }

        assertThat(failureCount).isPositive();
        assertThat(values).isEqualTo(SampleRows.readValues(SampleRows.getResource(name), SampleRows.INTEGER_OPTIONS));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.csv.gz", "a.jsonl.gz"})
    void outageBetweenGzipMembersIsNotTheEndOfTheFile(String name, @TempDir Path directory) throws IOException {
        Path file = directory.resolve(name);
        GzipMembersTest.appendMember(file, "0.5,1.5");
        long secondMemberOffset = Files.size(file);
        GzipMembersTest.appendMember(file, "2.5,3.5");
        InputFile input = InterceptedFile.interceptReads(LocalFile.describeFile(file), (channel, destination) -> {
            if (channel.position() == secondMemberOffset) {
                throw new SourceException("the endpoint did not reply");
            }
            destination.limit(destination.position() + 1);
        });

        assertThatThrownBy(() -> VectorFiles.open(List.of(input), SampleRows.INTEGER_OPTIONS))
                .isInstanceOf(SourceException.class);
    }

    private static InputFile limitReads(InputFile file, int readCount) {
        AtomicInteger remainingCount = new AtomicInteger(readCount);
        return InterceptedFile.interceptReads(file, (_, _) -> {
            if (remainingCount.getAndDecrement() <= 0) {
                throw new SourceException("the endpoint did not reply");
            }
        });
    }
}
