package org.gngtree.cli;

import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import org.gngtree.formats.storage.InputFile;

/** Runs {@code interceptor} whenever {@code file} is opened. */
record InterceptedFile(InputFile file, Runnable interceptor) implements InputFile {
    @Override
    public String getLocation() {
        return file.getLocation();
    }

    @Override
    public String getAbsoluteLocation() {
        return file.getAbsoluteLocation();
    }

    @Override
    public String getRevision() {
        return file.getRevision();
    }

    @Override
    public boolean isUnchanged() throws IOException {
        return file.isUnchanged();
    }

    @Override
    public SeekableByteChannel openChannel() throws IOException {
        interceptor.run();
        return file.openChannel();
    }
}
