package org.gngtree.formats.storage;

import java.nio.channels.SeekableByteChannel;
import org.apache.commons.compress.utils.SeekableInMemoryByteChannel;

/** A file that a request has carried. Its name is never resolved as a path. */
public final class MemoryFile implements InputFile {
    private final String name;
    private final byte[] contents;

    public MemoryFile(String name, byte[] contents) {
        this.name = name;
        this.contents = contents;
    }

    @Override
    public String getLocation() {
        return name;
    }

    @Override
    public String getAbsoluteLocation() {
        return name;
    }

    @Override
    public String getRevision() {
        return String.valueOf(contents.length);
    }

    @Override
    public boolean isUnchanged() {
        return true;
    }

    @Override
    public SeekableByteChannel openChannel() {
        return new SeekableInMemoryByteChannel(contents);
    }
}
