package org.gngtree.formats.reader;

import java.io.IOException;
import java.io.Reader;
import org.apache.commons.io.ByteOrderMark;

/** Omits a byte order mark at the start of a line, which each appended gzip member or concatenated file repeats. */
final class ByteOrderMarkFilter extends Reader {
    private final Reader source;
    private boolean isLineStart = true;

    ByteOrderMarkFilter(Reader source) {
        this.source = source;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int endIndex = offset;
        while (endIndex == offset) {
            int readCount = source.read(buffer, offset, length);
            if (readCount <= 0) {
                return readCount;
            }
            for (int index = offset; index < offset + readCount; index++) {
                char character = buffer[index];
                if (!isLineStart || character != ByteOrderMark.UTF_BOM) {
                    buffer[endIndex++] = character;
                    isLineStart = character == '\n' || character == '\r';
                }
            }
        }
        return endIndex - offset;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
