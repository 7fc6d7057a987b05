package org.gngtree.formats.parquet;

import dev.hardwood.internal.reader.Dictionary;
import dev.hardwood.internal.reader.DictionaryParser;
import dev.hardwood.internal.reader.HardwoodContextImpl;
import dev.hardwood.internal.reader.Page;
import dev.hardwood.internal.reader.PageDecoder;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.gngtree.formats.reader.DecoderLimit;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the pages of one Parquet file, and accounts for their memory. Hardwood's column readers are not used, because
 * they find a column by its leaf name and hold an unbounded amount of pages; see journal/K61-decoder-memory.md.
 */
final class ParquetDecoder implements AutoCloseable {
    /** The codecs keep their largest buffer per thread, so they run on one that ends with the file. */
    private final HardwoodContextImpl context = HardwoodContextImpl.create(1);

    private final String location;
    private final DecoderLimit limit;
    private long retainedBytes;
    private long maxBufferBytes;

    ParquetDecoder(String location, DecoderLimit limit) {
        this.location = location;
        this.limit = limit;
    }

    HardwoodContextImpl getContext() {
        return context;
    }

    /** Returns the memory of all columns' current pages, and of the largest buffers that decoding one has needed. */
    long getBytes() {
        return retainedBytes + maxBufferBytes;
    }

    /** Must precede the allocation. {@code bufferBytes} are needed only while a page is decoded. */
    void addBytes(long retainedIncrease, long bufferBytes) throws IOException {
        retainedBytes += retainedIncrease;
        maxBufferBytes = Math.max(maxBufferBytes, bufferBytes);
        limit.checkBytes(location, getBytes());
    }

    /** Accounts for the end of a row group, whose columns must no longer be referenced. */
    void releasePages() {
        retainedBytes = 0;
    }

    Dictionary decodeDictionary(ColumnSchema schema, ColumnMetaData chunk, ByteBuffer page) throws IOException {
        return runDecoding(() -> DictionaryParser.parse(page, schema, chunk, context));
    }

    Page decodePage(ColumnSchema schema, ColumnMetaData chunk, ByteBuffer page, @Nullable Dictionary dictionary)
            throws IOException {
        return runDecoding(
                () -> new PageDecoder(chunk, schema, context.decompressorFactory()).decodePage(page, dictionary));
    }

    @Override
    public void close() {
        context.close();
    }

    private <T> T runDecoding(Callable<T> decoding) throws IOException {
        try {
            return context.executor().submit(decoding).get();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while decoding " + location);
        } catch (ExecutionException exception) {
            if (exception.getCause() instanceof Error error) {
                throw error;
            }
            throw new IOException(exception.getMessage(), exception);
        }
    }
}
