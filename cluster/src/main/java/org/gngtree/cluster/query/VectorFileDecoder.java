package org.gngtree.cluster.query;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.DecodedVectors;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.VectorFormat;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.MemoryFile;

/** Reads the query vectors of an uploaded file. */
public final class VectorFileDecoder {
    /** Their decoders can take far more memory than the file has bytes, and no pool covers that on the path of a query. */
    private static final Set<VectorFormat> COMPRESSED_FORMATS =
            EnumSet.of(VectorFormat.NPZ, VectorFormat.HDF5, VectorFormat.PARQUET);

    /** The first clause that names an option, and the rest of the message. */
    private static final Pattern OPTION_ADVICE =
            Pattern.compile("(?:[;.]| \\(see)(?= )[^;.]*? --[a-z].*", Pattern.DOTALL);

    private static final int BLOCK_ROW_COUNT = 256;

    /** The header and the padding of a row's array, and the references to it. */
    private static final int ROW_OVERHEAD_BYTES = 28;

    private VectorFileDecoder() {}

    /** Throws {@link ErrorCode#INVALID_REQUEST} unless the file is valid, uncompressed and has the vectors of {@code schema}. */
    public static DecodedVectors decodeFile(DatasetSchema schema, String fileName, byte[] contents) {
        if (fileName.toLowerCase(Locale.ROOT).endsWith(".gz")
                || VectorFormat.findFormat(fileName)
                        .filter(COMPRESSED_FORMATS::contains)
                        .isPresent()) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    fileName + ": a node decodes no Parquet, HDF5, .npz or .gz file of queries;"
                            + " save it as .npy, .fbin or CSV, or use the command line");
        }
        reserveBytes(estimateReaderBytes(contents.length));
        try {
            VectorFiles file = VectorFiles.open(
                    List.of(new MemoryFile(fileName, contents)), ReadOptions.QUERY.withVectorsOf(schema));
            return new DecodedVectors(readVectors(fileName, file), file.listMessages());
        } catch (IOException exception) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST, replaceOptionAdvice(String.valueOf(exception.getMessage())), exception);
        }
    }

    /** The readers' advice names options of the command line, which an upload lacks. */
    private static String replaceOptionAdvice(String message) {
        return OPTION_ADVICE
                .matcher(message)
                .replaceFirst(
                        "; save it with one header line of the dataset's column names, commas and decimal points, or use the command line");
    }

    /** Returns the most that a reader holds, which is the sample of a text file. See journal/K742-decoder-memory.md. */
    private static long estimateReaderBytes(long fileBytes) {
        return Math.min(32 * fileBytes, 16 << 20) + Math.min(4 * fileBytes, 64 << 20);
    }

    private static void reserveBytes(long byteCount) {
        RequestMemory.findCurrent().ifPresent(memory -> {
            memory.reserveAhead(byteCount, RequestMemory.MAX_WAIT);
            memory.addBytes(byteCount);
        });
    }

    private static float[][] readVectors(String fileName, VectorFiles file) throws IOException {
        int dimension = file.getDimension();
        if (file.getRowCount() * dimension > DecodedVectors.MAX_VALUE_COUNT) {
            throw new IOException(fileName + " has " + file.getRowCount() + " rows of dimension " + dimension
                    + ", but the limit is " + DecodedVectors.MAX_VALUE_COUNT + " values");
        }
        reserveBytes(file.getRowCount() * (ROW_OVERHEAD_BYTES + (long) Float.BYTES * dimension));
        List<float[]> vectors = new ArrayList<>((int) file.getRowCount());
        file.readBlocks(BLOCK_ROW_COUNT, block -> {
            for (int row = 0; row < block.getRowCount(); row++) {
                vectors.add(Arrays.copyOfRange(block.getValues(), row * dimension, (row + 1) * dimension));
            }
        });
        return vectors.toArray(float[][]::new);
    }
}
