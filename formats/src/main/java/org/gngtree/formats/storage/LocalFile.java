package org.gngtree.formats.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** A file of the local file system, which may be a network mount. Its symbolic links are resolved once. */
public final class LocalFile implements InputFile {
    private final Path path;
    private final Path absolutePath;
    private final Path realPath;
    private final LocalRevision revision;

    private LocalFile(Path path) throws IOException {
        String attributes = readAttributes(path);
        this.path = path;
        absolutePath = normalizePath(path.toAbsolutePath());
        realPath = path.toRealPath();
        revision = LocalRevision.create(attributes, absolutePath, realPath);
    }

    public static LocalFile describeFile(Path path) throws IOException {
        return new LocalFile(path);
    }

    /** Unlike {@link Path#normalize}, takes {@code link/..} for the parent of the link's target, as the system does. */
    public static Path normalizePath(Path absolutePath) throws IOException {
        Path result = absolutePath.getRoot();
        for (Path name : absolutePath) {
            boolean leavesLink = name.toString().equals("..") && Files.isSymbolicLink(result);
            result = (leavesLink ? result.toRealPath() : result).resolve(name).normalize();
        }
        return result;
    }

    @Override
    public String getLocation() {
        return path.toString();
    }

    @Override
    public String getAbsoluteLocation() {
        return absolutePath.toString();
    }

    @Override
    public String getRealLocation() {
        return realPath.toString();
    }

    @Override
    public String getRevision() {
        return revision.formatText();
    }

    @Override
    public boolean isUnchanged() throws IOException {
        return readAttributes(realPath).equals(revision.attributes());
    }

    @Override
    public SeekableByteChannel openChannel() throws IOException {
        return FileChannel.open(realPath);
    }

    private static String readAttributes(Path path) throws IOException {
        return LocalRevision.formatAttributes(path, Files.readAttributes(path, BasicFileAttributes.class));
    }
}
