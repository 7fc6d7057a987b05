package org.gngtree.formats;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.util.Locale;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.gngtree.formats.storage.InputFile;

/** The bytes of a text file, which is compressed if its name ends with {@code .gz}. */
final class TextInput {
    private static final int GZIP_BUFFER_BYTES = 64 << 10;

    private TextInput() {}

    static InputStream openStream(InputFile input) throws IOException {
        InputStream stream = Channels.newInputStream(input.openChannel());
        if (!input.getLocation().toLowerCase(Locale.ROOT).endsWith(".gz")) {
            return stream;
        }
        try {
            return new GZIPInputStream(stream, GZIP_BUFFER_BYTES) {
                @Override
                public int read(byte[] bytes, int offset, int length) throws IOException {
                    try {
                        return super.read(bytes, offset, length);
                    } catch (IOException exception) {
                        throw translateFailure(input, exception);
                    }
                }
            };
        } catch (IOException exception) {
            stream.close();
            throw translateFailure(input, exception);
        }
    }

    /** Spark and Hadoop write a file for an empty partition too. Any other empty file suggests a failed export. */
    static boolean isPartitionFile(String location) {
        return location.startsWith("part-", location.lastIndexOf('/') + 1);
    }

    /** Separates invalid contents from a failure of the storage, after which an import can be resumed. */
    private static IOException translateFailure(InputFile input, IOException exception) {
        return exception instanceof ZipException || exception instanceof EOFException
                ? new InvalidVectorFileException(input.getLocation(), "is truncated, damaged or not gzip: " + exception)
                : exception;
    }
}
