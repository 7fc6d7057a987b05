package org.gngtree.formats.hdf5;

import com.ning.compress.lzf.util.ChunkDecoderFactory;
import io.jhdf.exceptions.HdfFilterException;
import io.jhdf.exceptions.UnsupportedHdfException;
import io.jhdf.filter.ByteShuffleFilter;
import io.jhdf.object.message.FilterPipelineMessage;
import io.jhdf.object.message.FilterPipelineMessage.FilterInfo;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.zip.InflaterInputStream;
import org.gngtree.formats.hdf5.Hdf5Object.MessageType;

/** The filters of a chunked HDF5 dataset, in the order in which the writer applied them. */
final class Hdf5Filters {
    private static final int GZIP = 1;
    private static final int SHUFFLE = 2;
    private static final int FLETCHER32 = 3;
    private static final int LZF = 32000;
    private static final int LZ4 = 32004;
    private static final int BITSHUFFLE = 32008;

    /** Compression enlarges random bytes by less than a 16th, apart from its headers. */
    private static final int MAX_EXPANSION_DIVISOR = 16;

    private static final int MAX_HEADER_BYTES = 1024;

    private final List<FilterInfo> filters;
    private final int chunkBytes;

    Hdf5Filters(Hdf5Object dataset, int chunkBytes) {
        this.chunkBytes = chunkBytes;
        filters = dataset.findMessage(MessageType.FILTER_PIPELINE)
                .map(message -> new FilterPipelineMessage(message, new BitSet()).getFilters())
                .orElse(List.of());
    }

    boolean isEmpty() {
        return filters.isEmpty();
    }

    /** Returns the most memory that {@link #decodeChunk} needs beside its result: the input of each filter. */
    long estimateBufferBytes() {
        return Math.min(filters.size(), 2) * (long) chunkBytes;
    }

    /** Returns a limit on the stored size of a chunk. Tiny compression blocks can double it. */
    long getMaxStoredBytes() {
        return 2L * chunkBytes + MAX_HEADER_BYTES;
    }

    /** Reverses the filters, except those that the writer skipped for this chunk, whose bits are set in {@code mask}. */
    byte[] decodeChunk(byte[] stored, int mask) {
        byte[] bytes = stored;
        for (int index = filters.size() - 1; index >= 0; index--) {
            if ((mask & (1 << index)) == 0) {
                try {
                    bytes = decodeBytes(filters.get(index), bytes, getInputSize(index, mask));
                } catch (IOException exception) {
                    throw new HdfFilterException(
                            "a chunk cannot be decompressed: " + exception.getMessage(), exception);
                }
            }
        }
        if (bytes.length != chunkBytes) {
            throw new HdfFilterException("a chunk has " + bytes.length + " bytes instead of " + chunkBytes);
        }
        return bytes;
    }

    /** The number of bytes that the writer passed to a filter. After a compression only a limit is known. */
    private record InputSize(int maxBytes, boolean isExact) {}

    private InputSize getInputSize(int filterIndex, int mask) {
        int byteCount = chunkBytes;
        boolean isExact = true;
        for (int index = 0; index < filterIndex; index++) {
            FilterInfo filter = filters.get(index);
            if ((mask & (1 << index)) != 0 || filter.getId() == SHUFFLE) {
                continue;
            }
            if (filter.getId() == FLETCHER32) {
                byteCount += Integer.BYTES;
            } else if (filter.getId() != BITSHUFFLE || Hdf5BlockFilters.isCompressed(filter.getData())) {
                byteCount = Math.addExact(byteCount, byteCount / MAX_EXPANSION_DIVISOR + MAX_HEADER_BYTES);
                isExact = false;
            }
        }
        return new InputSize(byteCount, isExact);
    }

    private static byte[] decodeBytes(FilterInfo filter, byte[] encoded, InputSize size) throws IOException {
        return switch (filter.getId()) {
            case GZIP -> decodeGzip(encoded, size.maxBytes);
            case SHUFFLE -> new ByteShuffleFilter().decode(encoded, filter.getData());
            case FLETCHER32 -> Hdf5ChecksumFilter.decode(encoded);
            case LZF -> decodeLzf(encoded, size);
            case LZ4 -> Hdf5BlockFilters.decodeLz4(encoded, size.maxBytes);
            case BITSHUFFLE -> Hdf5BlockFilters.decodeBitshuffle(encoded, filter.getData(), size.maxBytes);
            default -> throw new UnsupportedHdfException(describeFilter(filter));
        };
    }

    private static byte[] decodeGzip(byte[] encoded, int maxBytes) throws IOException {
        try (InputStream stream = new InflaterInputStream(new ByteArrayInputStream(encoded))) {
            byte[] decoded = new byte[maxBytes];
            int byteCount = stream.readNBytes(decoded, 0, maxBytes);
            // Reaching the end of the stream also verifies its checksum.
            if (stream.read() >= 0) {
                throw new HdfFilterException("a chunk has more than " + maxBytes + " bytes");
            }
            return byteCount == maxBytes ? decoded : Arrays.copyOf(decoded, byteCount);
        }
    }

    private static byte[] decodeLzf(byte[] encoded, InputSize size) throws IOException {
        if (!size.isExact) {
            throw new UnsupportedHdfException("LZF after another compression");
        }
        byte[] decoded = new byte[size.maxBytes];
        ChunkDecoderFactory.safeInstance().decodeChunk(encoded, 0, encoded.length, decoded, 0, decoded.length);
        return decoded;
    }

    /** HDF5 stores no name for its predefined filters in the newer header format. */
    private static String describeFilter(FilterInfo filter) {
        String name = switch (filter.getId()) {
            case 4 -> "szip";
            case 5 -> "nbit";
            case 6 -> "scaleoffset";
            default -> filter.getName().split(";", -1)[0];
        };
        return "the filter " + filter.getId() + " (" + name + ")";
    }
}
