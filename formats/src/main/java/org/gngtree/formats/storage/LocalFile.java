package org.gngtree.formats.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** A file of the local file system, which may be a network mount. */
public final class LocalFile implements InputFile {
    private final Path path;
    private final String revision;

    private LocalFile(Path path, String revision) {
        this.path = path;
        this.revision = revision;
    }

    public static LocalFile describeFile(Path path) throws IOException {
        return new LocalFile(path, readRevision(path));
    }

    @Override
    public String getLocation() {
        return path.toString();
    }

    @Override
    public String getAbsoluteLocation() {
        return path.toAbsolutePath().normalize().toString();
    }

    @Override
    public String getRevision() {
        return revision;
    }

    @Override
    public boolean isUnchanged() throws IOException {
        return readRevision(path).equals(revision);
    }

    @Override
    public SeekableByteChannel openChannel() throws IOException {
        return FileChannel.open(path);
    }

    private static String readRevision(Path path) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
        if (!attributes.isRegularFile()) {
            throw new IOException(path + ": is " + (attributes.isDirectory() ? "a directory" : "a pipe or device")
                    + ", not a regular file");
        }
        return attributes.size() + " bytes, modified " + attributes.lastModifiedTime();
    }
}
