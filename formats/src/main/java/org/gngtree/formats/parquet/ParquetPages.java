package org.gngtree.formats.parquet;

import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.Dictionary;
import dev.hardwood.internal.reader.Page;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.schema.ColumnSchema;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** The pages of one column in one Parquet row group. Only the dictionary and one data page are held. */
final class ParquetPages {
    /** Holds a page header, unless that has the statistics of long strings. */
    static final int MIN_BUFFER_BYTES = 512;

    private static final int MAX_HEADER_BYTES = 1 << 20;

    /** A reference to an array, its header and its padding. */
    private static final int BINARY_OVERHEAD_BYTES = 28;

    private final ParquetDecoder decoder;
    private final ColumnSchema schema;
    private final ColumnMetaData chunk;
    private final InputStream stream;
    private @Nullable Dictionary dictionary;
    private boolean hasDictionary;
    private long remainingValueCount;
    private long pageBytes;

    /** A page header, and the size of the page including it. */
    private record Header(PageHeader fields, int storedBytes) {}

    ParquetPages(ParquetInput input, ParquetDecoder decoder, ColumnSchema schema, ColumnChunk chunk, int bufferBytes)
            throws IOException {
        this.decoder = decoder;
        this.schema = schema;
        this.chunk = chunk.metaData();
        remainingValueCount = this.chunk.numValues();
        decoder.addBytes(bufferBytes, 0);
        stream = new BufferedInputStream(input.openStream(chunk.chunkStartOffset()), bufferBytes);
    }

    boolean hasPage() {
        return remainingValueCount > 0;
    }

    /** Returns the next data page, which may be empty. The caller must have dropped the previous one. */
    Page readPage() throws IOException {
        while (true) {
            Header header = peekHeader();
            switch (header.fields.type()) {
                case DICTIONARY_PAGE -> dictionary = decoder.decodeDictionary(schema, chunk, readStoredPage(header));
                case DATA_PAGE, DATA_PAGE_V2 -> {
                    Page page = decoder.decodePage(schema, chunk, readStoredPage(header), dictionary);
                    remainingValueCount -= page.size();
                    return page;
                }
                default -> stream.skipNBytes(header.storedBytes);
            }
        }
    }

    /** Accounts for the dictionary and the first data page without reading their contents. Writers size all pages alike. */
    void samplePages() throws IOException {
        for (boolean isSampled = !hasPage(); !isSampled; ) {
            Header header = peekHeader();
            stream.skipNBytes(header.storedBytes);
            isSampled = header.fields.type() != PageHeader.PageType.DICTIONARY_PAGE;
        }
    }

    private ByteBuffer readStoredPage(Header header) throws IOException {
        return ByteBuffer.wrap(IOUtils.readFully(stream, header.storedBytes));
    }

    /** Returns the next header without consuming it, once the decoder has admitted its page. */
    private Header peekHeader() throws IOException {
        for (int byteCount = MIN_BUFFER_BYTES; ; byteCount *= 2) {
            stream.mark(byteCount);
            ThriftCompactReader reader = new ThriftCompactReader(ByteBuffer.wrap(stream.readNBytes(byteCount)));
            stream.reset();
            try {
                PageHeader fields = PageHeaderReader.read(reader);
                admitPage(fields);
                return new Header(fields, Math.addExact(reader.getBytesRead(), fields.compressedPageSize()));
            } catch (EOFException exception) {
                if (byteCount >= MAX_HEADER_BYTES) {
                    throw exception;
                }
            }
        }
    }

    private void admitPage(PageHeader header) throws IOException {
        int valueCount = switch (header.type()) {
            case DICTIONARY_PAGE -> header.dictionaryPageHeader().numValues();
            case DATA_PAGE -> checkLevelEncodings(header.dataPageHeader()).numValues();
            case DATA_PAGE_V2 -> header.dataPageHeaderV2().numValues();
            default -> 0;
        };
        boolean isDictionary = header.type() == PageHeader.PageType.DICTIONARY_PAGE;
        if (valueCount < 0
                || (valueCount > remainingValueCount && !isDictionary)
                || header.uncompressedPageSize() < 0
                || header.compressedPageSize() < 0
                || header.compressedPageSize() > chunk.totalCompressedSize()) {
            throw new IOException("a page header of column '" + schema.fieldPath() + "' has impossible sizes");
        }
        long valueBytes = switch (schema.type()) {
            case INT32, FLOAT -> (long) valueCount * Integer.BYTES;
            case INT64, DOUBLE -> (long) valueCount * Long.BYTES;
            default -> (long) valueCount * BINARY_OVERHEAD_BYTES + header.uncompressedPageSize();
        };
        long bufferBytes = (long) header.compressedPageSize() + header.uncompressedPageSize();
        if (isDictionary) {
            hasDictionary = true;
            decoder.addBytes(valueBytes, bufferBytes);
            return;
        }
        // The levels and the dictionary indexes are decoded to an int per value.
        long intArrayBytes = (long) valueCount * Integer.BYTES;
        long byteCount = valueBytes
                + (Integer.signum(schema.maxDefinitionLevel()) + Integer.signum(schema.maxRepetitionLevel()))
                        * intArrayBytes;
        decoder.addBytes(byteCount - pageBytes, bufferBytes + (hasDictionary ? intArrayBytes : 0));
        pageBytes = byteCount;
    }

    /** Hardwood decodes all levels as RLE. */
    private DataPageHeader checkLevelEncodings(DataPageHeader header) throws IOException {
        if ((schema.maxDefinitionLevel() > 0 && header.definitionLevelEncoding() != Encoding.RLE)
                || (schema.maxRepetitionLevel() > 0 && header.repetitionLevelEncoding() != Encoding.RLE)) {
            throw new UnsupportedOperationException("levels in another encoding than RLE");
        }
        return header;
    }
}
