package org.gngtree.formats;

import java.io.IOException;
import org.gngtree.formats.parquet.ParquetReader;
import org.gngtree.formats.reader.DecoderLimit;
import org.gngtree.formats.storage.InputFile;

/** The footer of a Parquet file, which even {@link VectorFile#estimateDecoderBytes} must parse. */
public final class ParquetFooter {
    private ParquetFooter() {}

    /** Returns the memory that parsing the footer of {@code input} takes within {@code limit}, or 0 for another format. Reads only its length. */
    public static long estimateBytes(InputFile input, DecoderLimit limit) throws IOException {
        return VectorFormat.requireFormat(input.getLocation()) == VectorFormat.PARQUET
                ? ParquetReader.estimateFooterBytes(input, limit)
                : 0;
    }
}
