package org.gngtree.formats.reader;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.channels.Channels;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.util.Locale;
import java.util.Objects;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.commons.io.input.TaggedInputStream;
import org.gngtree.formats.storage.InputFile;

/** The bytes of a text file, which is compressed if its name ends with {@code .gz}. */
public final class TextInput {
    private static final int GZIP_BUFFER_BYTES = 64 << 10;

    private TextInput() {}

    public static InputStream openStream(InputFile input) throws IOException {
        InputStream stream = Channels.newInputStream(input.openChannel());
        if (!input.getLocation().toLowerCase(Locale.ROOT).endsWith(".gz")) {
            return stream;
        }
        // The JDK's GZIPInputStream takes any failure to read a later member's header for the end of the file.
        TaggedInputStream source = new TaggedInputStream(new BufferedInputStream(stream, GZIP_BUFFER_BYTES));
        try {
            InputStream members = GzipCompressorInputStream.builder()
                    .setInputStream(source)
                    .setDecompressConcatenated(true)
                    .get();
            return new ProxyInputStream(members) {
                @Override
                protected void handleIOException(IOException exception) throws IOException {
                    throw translateFailure(input, source, exception);
                }
            };
        } catch (IOException exception) {
            stream.close();
            throw translateFailure(input, source, exception);
        }
    }

    /**
     * Decodes UTF-8 or the encoding of a byte order mark. {@code replacement} stands for each malformed sequence.
     *
     * @param omitsLaterMarks whether to remove the repetitions of that mark at the start of a line
     */
    public static Reader openReader(InputStream input, char replacement, boolean omitsLaterMarks) throws IOException {
        BOMInputStream stream = BOMInputStream.builder()
                .setInputStream(input)
                .setByteOrderMarks(
                        ByteOrderMark.UTF_8,
                        ByteOrderMark.UTF_16LE,
                        ByteOrderMark.UTF_16BE,
                        ByteOrderMark.UTF_32LE,
                        ByteOrderMark.UTF_32BE)
                .get();
        Reader text = new InputStreamReader(
                stream,
                Charset.forName(Objects.requireNonNullElse(stream.getBOMCharsetName(), "UTF-8"))
                        .newDecoder()
                        .onMalformedInput(CodingErrorAction.REPLACE)
                        .replaceWith(String.valueOf(replacement)));
        return omitsLaterMarks && stream.hasBOM() ? new ByteOrderMarkFilter(text) : text;
    }

    /** Separates invalid contents from a failure of the storage, after which an import can be resumed. */
    private static InvalidVectorFileException translateFailure(
            InputFile input, TaggedInputStream source, IOException exception) throws IOException {
        source.throwIfCauseOf(exception);
        return new InvalidVectorFileException(input.getLocation(), "is truncated, damaged or not gzip: " + exception);
    }
}
