package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.channels.SeekableByteChannel;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.gngtree.formats.storage.SourceException;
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
                        VectorFiles.open(List.of(limitReads(file, failureCount)), ReadOptions.DEFAULT));
            } catch (SourceException expected) {
                failureCount++;
            }
        }

        assertThat(failureCount).isPositive();
        assertThat(values).isEqualTo(SampleRows.readValues(SampleRows.getResource(name), ReadOptions.DEFAULT));
    }

    private static InputFile limitReads(InputFile file, int readCount) {
        AtomicInteger remainingCount = new AtomicInteger(readCount);
        return createProxy(InputFile.class, (_, method, arguments) -> {
            Object result = method.invoke(file, arguments);
            return result instanceof SeekableByteChannel channel ? limitReads(channel, remainingCount) : result;
        });
    }

    private static SeekableByteChannel limitReads(SeekableByteChannel channel, AtomicInteger remainingCount) {
        return createProxy(SeekableByteChannel.class, (_, method, arguments) -> {
            if (method.getName().equals("read") && remainingCount.getAndDecrement() <= 0) {
                throw new SourceException("the endpoint did not reply");
            }
            return method.invoke(channel, arguments);
        });
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(
                Proxy.newProxyInstance(SourceFailureTest.class.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
