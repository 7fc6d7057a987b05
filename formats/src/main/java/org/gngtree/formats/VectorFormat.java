package org.gngtree.formats;

import java.io.IOException;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import org.gngtree.formats.hdf5.Hdf5Reader;
import org.gngtree.formats.json.JsonLinesReader;
import org.gngtree.formats.matrix.ElementType;
import org.gngtree.formats.matrix.FbinFormat;
import org.gngtree.formats.matrix.FvecsFormat;
import org.gngtree.formats.matrix.PlainMatrixReader;
import org.gngtree.formats.numpy.NpyHeader;
import org.gngtree.formats.numpy.NpzReader;
import org.gngtree.formats.parquet.ParquetReader;
import org.gngtree.formats.reader.DecoderLimit;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.RowReader;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.text.TextReader;

/** The supported input formats. The file name's extension, in any letter case, selects one. */
public enum VectorFormat {
    FBIN(".fbin"),
    U8BIN(".u8bin"),
    I8BIN(".i8bin"),
    FVECS(".fvecs"),
    BVECS(".bvecs"),
    NPY(".npy"),
    NPZ(".npz"),
    HDF5(".hdf5 .h5"),
    PARQUET(".parquet .pq"),
    CSV(".csv .tsv .txt .csv.gz .tsv.gz .txt.gz"),
    JSON_LINES(".jsonl .ndjson .jsonl.gz .ndjson.gz");

    /** Separated by spaces. */
    private final String extensions;

    VectorFormat(String extensions) {
        this.extensions = extensions;
    }

    public static Optional<VectorFormat> findFormat(String location) {
        return Arrays.stream(values())
                .filter(format -> format.matchesExtension(location))
                .findFirst();
    }

    /** Selects the files of a directory. A {@code .txt} file is more often a description, so it must be named. */
    public static boolean isVectorFile(String location) {
        return findFormat(location).isPresent()
                && !location.toLowerCase(Locale.ROOT).matches(".*\\.txt(\\.gz)?");
    }

    static VectorFormat requireFormat(String location) throws InvalidVectorFileException {
        String allExtensions =
                Arrays.stream(values()).map(format -> format.extensions).collect(Collectors.joining(" "));
        return findFormat(location)
                .orElseThrow(() ->
                        new InvalidVectorFileException(location, "the extension must be one of " + allExtensions));
    }

    /** Returns whether a reader can start at any row without decoding the earlier ones. */
    public boolean hasRandomAccess() {
        return this != NPZ && this != PARQUET && this != CSV && this != JSON_LINES;
    }

    RowReader openReader(InputFile input, ReadOptions options, DecoderLimit limit) throws IOException {
        return switch (this) {
            case FBIN ->
                new PlainMatrixReader(input, options, file -> FbinFormat.parseLayout(file, ElementType.FLOAT32));
            case U8BIN ->
                new PlainMatrixReader(input, options, file -> FbinFormat.parseLayout(file, ElementType.UINT8));
            case I8BIN -> new PlainMatrixReader(input, options, file -> FbinFormat.parseLayout(file, ElementType.INT8));
            case FVECS ->
                new PlainMatrixReader(input, options, file -> FvecsFormat.parseLayout(file, ElementType.FLOAT32));
            case BVECS ->
                new PlainMatrixReader(input, options, file -> FvecsFormat.parseLayout(file, ElementType.UINT8));
            case NPY -> new PlainMatrixReader(input, options, NpyHeader::parseLayout);
            case NPZ -> NpzReader.open(input, options);
            case HDF5 -> Hdf5Reader.open(input, options, limit);
            case PARQUET -> ParquetReader.open(input, options, limit);
            case CSV -> TextReader.open(input, options);
            case JSON_LINES -> JsonLinesReader.open(input, options);
        };
    }

    /** The readers of the other formats have buffers of a fixed size. */
    long estimateDecoderBytes(InputFile input, ReadOptions options, DecoderLimit limit) throws IOException {
        return switch (this) {
            case HDF5 -> Hdf5Reader.estimateDecoderBytes(input, options, limit);
            case PARQUET -> ParquetReader.estimateDecoderBytes(input, options, limit);
            default -> 0;
        };
    }

    /** Returns whether an option can refer to {@code name} in {@code input}. The readers of tables check the names themselves. */
    boolean acceptsColumn(InputFile input, String name) throws IOException {
        return switch (this) {
            case NPZ -> NpzReader.hasArray(input, name);
            case HDF5 -> Hdf5Reader.hasPath(input, name);
            default -> !isPlainMatrix();
        };
    }

    /** Returns whether a file holds one matrix, and no names. */
    boolean isPlainMatrix() {
        return hasRandomAccess() && this != HDF5;
    }

    private boolean matchesExtension(String location) {
        return Arrays.stream(extensions.split(" ", -1)).anyMatch(location.toLowerCase(Locale.ROOT)::endsWith);
    }
}
