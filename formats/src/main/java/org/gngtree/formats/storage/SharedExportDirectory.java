package org.gngtree.formats.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.apache.commons.io.IOUtils;
import org.gngtree.api.ExportDirectory;
import org.gngtree.core.io.DurableFiles;

/** The directory of an export within a {@link SharedDirectory}. Every call has its timeout, and none leaves it through a symbolic link. */
final class SharedExportDirectory implements ExportDirectory {
    private final SharedDirectory parent;
    private final Path path;
    private final ConfinedPath target;

    SharedExportDirectory(SharedDirectory parent, Path path, ConfinedPath target) {
        this.parent = parent;
        this.path = path;
        this.target = target;
    }

    @Override
    public String getLocation() {
        return path.toString();
    }

    @Override
    public List<String> listNames() throws IOException {
        try {
            return parent.callWithTimeout(path, () -> target.resolveName(".").listSiblings());
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (NotDirectoryException _) {
            throw new SourceException.InvalidLocation(path + ": is not a directory");
        }
    }

    @Override
    public Optional<byte[]> readFile(String name, LongConsumer sizeCheck) throws IOException {
        ConfinedPath file = target.resolveName(name);
        try {
            BasicFileAttributes attributes = parent.callWithTimeout(path, file::readAttributes);
            if (!attributes.isRegularFile()) {
                throw new SourceException.InvalidLocation(path.resolve(name) + ": is not a regular file");
            }
            ByteBuffer contents = ByteBuffer.allocate(ExportDirectory.checkSize(name, attributes.size(), sizeCheck));
            IOUtils.readFully(parent.openChannel(path, file, attributes.size()), contents);
            return Optional.of(contents.array());
        } catch (NoSuchFileException | NotDirectoryException _) {
            return Optional.empty();
        }
    }

    @Override
    public void createFile(String temporaryName, byte[] contents) throws IOException {
        try {
            parent.callWithTimeout(path, () -> {
                // Java cannot create a directory relative to an open one. A link that is swapped in here gains only
                // empty directories.
                DurableFiles.createDirectories(target.realPath());
                target.resolveName(temporaryName).createFile(contents);
                return true;
            });
        } catch (AccessDeniedException _) {
            throw new SourceException.AccessDenied(path + " is not writable");
        }
    }

    @Override
    public void renameFile(String temporaryName, String name) throws IOException {
        parent.callWithTimeout(path, () -> {
            target.resolveName(name).replaceBySibling(Path.of(temporaryName));
            return true;
        });
    }

    @Override
    public void deleteFile(String name) throws IOException {
        parent.callWithTimeout(path, () -> target.resolveName(name).deleteFile());
    }
}
