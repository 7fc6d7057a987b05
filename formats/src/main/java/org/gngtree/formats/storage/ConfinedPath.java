package org.gngtree.formats.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IOFunction;

/**
 * A path below {@code realRoot} that had no symbolic link when it was checked. Each access opens one name at a time,
 * relative to the open parent, and follows no link. It therefore stays below the root, whatever has been replaced since.
 */
record ConfinedPath(Path realRoot, Path realPath) {
    private static final int MAX_WRITE_BYTES = 1 << 20;

    BasicFileAttributes readAttributes() throws IOException {
        return applyToParent(parent -> parent.getFileAttributeView(
                        getLastName(), BasicFileAttributeView.class, LinkOption.NOFOLLOW_LINKS)
                .readAttributes());
    }

    byte[] readRange(long position, int byteCount) throws IOException {
        try (SeekableByteChannel channel = applyToParent(parent ->
                parent.newByteChannel(getLastName(), Set.of(StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS)))) {
            ByteBuffer range = ByteBuffer.allocate(byteCount);
            IOUtils.readFully(channel.position(position), range);
            return range.array();
        }
    }

    ConfinedPath resolveName(String name) {
        return new ConfinedPath(realRoot, realPath.resolve(name));
    }

    /** Returns the names in the parent directory. */
    List<String> listSiblings() throws IOException {
        return applyToParent(parent -> {
            List<String> names = new ArrayList<>();
            parent.forEach(entry -> names.add(entry.getFileName().toString()));
            return names;
        });
    }

    /** Creates the file, and fsyncs its contents. */
    void createFile(byte[] contents) throws IOException {
        applyToParent(parent -> {
            try (SeekableByteChannel channel = parent.newByteChannel(
                    getLastName(), Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE))) {
                // Pieces bound the native buffer that the JDK keeps for the thread.
                for (int offset = 0; offset < contents.length; ) {
                    offset += channel.write(
                            ByteBuffer.wrap(contents, offset, Math.min(MAX_WRITE_BYTES, contents.length - offset)));
                }
                ((FileChannel) channel).force(true);
            }
            return true;
        });
    }

    /** Renames {@code siblingName} to this file, atomically and durably. */
    void replaceBySibling(Path siblingName) throws IOException {
        applyToParent(parent -> {
            parent.move(siblingName, parent, getLastName());
            try (SeekableByteChannel directory = parent.newByteChannel(Path.of("."), Set.of(StandardOpenOption.READ))) {
                ((FileChannel) directory).force(true);
            }
            return true;
        });
    }

    /** Returns whether the file existed. */
    boolean deleteFile() throws IOException {
        return applyToParent(parent -> {
            try {
                parent.deleteFile(getLastName());
                return true;
            } catch (NoSuchFileException _) {
                return false;
            }
        });
    }

    Path getRelativePath() {
        return realRoot.relativize(realPath);
    }

    /** The root has no parent that may be opened, so it is named relative to itself. */
    private Path getLastName() {
        return realPath.equals(realRoot) ? Path.of(".") : realPath.getFileName();
    }

    private <T> T applyToParent(IOFunction<SecureDirectoryStream<Path>, T> operation) throws IOException {
        try (DirectoryStream<Path> root = Files.newDirectoryStream(realRoot)) {
            if (!(root instanceof SecureDirectoryStream<Path> secureRoot)) {
                throw new IOException(realRoot + ": this platform cannot open files relative to a directory");
            }
            return applyBelow(secureRoot, realRoot.getNameCount(), operation);
        } catch (AccessDeniedException exception) {
            // The exception has only the last name.
            throw new AccessDeniedException(
                    realPath.toString(), null, "is not readable, or a directory above it is not");
        }
    }

    private <T> T applyBelow(
            SecureDirectoryStream<Path> directory, int nameIndex, IOFunction<SecureDirectoryStream<Path>, T> operation)
            throws IOException {
        if (nameIndex >= realPath.getNameCount() - 1) {
            return operation.apply(directory);
        }
        try (SecureDirectoryStream<Path> child =
                directory.newDirectoryStream(realPath.getName(nameIndex), LinkOption.NOFOLLOW_LINKS)) {
            return applyBelow(child, nameIndex + 1, operation);
        }
    }
}
