package org.gngtree.formats;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** The supported input formats. The file name's extension, in any letter case, selects one. */
enum VectorFormat {
    FBIN,
    FVECS,
    NPY;

    static RowReader openReader(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw new InvalidVectorFileException(file, "is a directory, not a vector file");
        }
        return switch (detectFormat(file)) {
            case FBIN -> MatrixReader.open(file, FbinFormat::parseLayout);
            case FVECS -> MatrixReader.open(file, FvecsFormat::parseLayout);
            case NPY -> MatrixReader.open(file, NpyFormat::parseLayout);
        };
    }

    private static VectorFormat detectFormat(Path file) throws InvalidVectorFileException {
        for (VectorFormat format : values()) {
            if (format.matchesExtension(file)) {
                return format;
            }
        }
        String extensions =
                Arrays.stream(values()).map(VectorFormat::getExtension).collect(Collectors.joining(", "));
        throw new InvalidVectorFileException(file, "the extension must be one of " + extensions);
    }

    boolean matchesExtension(Path file) {
        return file.toString().toLowerCase(Locale.ROOT).endsWith(getExtension());
    }

    private String getExtension() {
        return "." + name().toLowerCase(Locale.ROOT);
    }
}
