package org.gngtree.formats.storage;

import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.gngtree.api.ExportDirectory;

/**
 * A directory that may be a network mount, and that other users may modify at any time. If it hangs, its calls time out
 * and other directories are not affected. No read leaves it through a symbolic link.
 */
public final class SharedDirectory {
    private static final int MAX_RANGE_BYTES = 1 << 20;

    /** The JDK reports ELOOP, ENAMETOOLONG and ENOTDIR only as text, with the exception class of a failing mount. */
    private static final List<String> INVALID_PATH_REASONS =
            List.of("Too many levels of symbolic links", "File name too long", "Not a directory");

    private final Path root;
    private final TimedCalls calls;

    SharedDirectory(Path root, Duration timeout) {
        this.root = root;
        calls = new TimedCalls(timeout);
    }

    Path getRoot() {
        return root;
    }

    Path resolveLinks(Path path) throws IOException {
        try {
            return callWithTimeout(path, path::toRealPath);
        } catch (FileSystemException exception) {
            if (INVALID_PATH_REASONS.stream().anyMatch(String.valueOf(exception.getReason())::startsWith)) {
                throw new SourceException.InvalidLocation(path + ": " + exception.getReason());
            }
            throw exception;
        }
    }

    /** Returns the file at {@code path} if its {@code realPath} is within this directory. */
    Optional<InputFile> findFile(Path path, Path realPath) throws IOException {
        return callWithTimeout(path, () -> {
            Optional<ConfinedPath> target = confinePath(realPath);
            return target.isEmpty() ? Optional.empty() : Optional.of(new SharedFile(path, target.get()));
        });
    }

    /** Returns the directory at {@code path}, which need not exist, if its {@code realPath} is within this one. */
    Optional<ExportDirectory> findDirectory(Path path, Path realPath) throws IOException {
        return callWithTimeout(path, () -> confinePath(realPath))
                .map(target -> new SharedExportDirectory(this, path, target));
    }

    SeekableByteChannel openChannel(Path path, ConfinedPath target, long size) {
        return new RangeChannel(
                size,
                MAX_RANGE_BYTES,
                (position, byteCount) -> callWithTimeout(path, () -> target.readRange(position, byteCount)));
    }

    /** Like {@link #resolveLinks}, but the last names of {@code path} below the root need not exist. */
    Path resolveExistingLinks(Path path) throws IOException {
        try {
            return resolveLinks(path);
        } catch (NoSuchFileException missing) {
            if (path.equals(root)) {
                throw missing;
            }
            return resolveExistingLinks(Objects.requireNonNull(path.getParent()))
                    .resolve(path.getFileName());
        }
    }

    private Optional<ConfinedPath> confinePath(Path realPath) throws IOException {
        return Files.exists(root)
                ? Optional.of(new ConfinedPath(root.toRealPath(), realPath))
                        .filter(target -> realPath.startsWith(target.realRoot()))
                : Optional.empty();
    }

    <T> T callWithTimeout(Path path, Callable<T> operation) throws IOException {
        return calls.call(path, operation, () -> {
            Optional<ConfinedPath> target = confinePath(path.toRealPath());
            return target.isEmpty() ? new byte[0] : target.get().readRange(0, 1);
        });
    }

    /** Opens the file for each range, so that closing the channel needs no system call. */
    private final class SharedFile implements InputFile {
        private final Path path;
        private final ConfinedPath target;
        private final LocalRevision revision;

        SharedFile(Path path, ConfinedPath target) throws IOException {
            this.path = path;
            this.target = target;
            revision = LocalRevision.create(
                    LocalRevision.formatAttributes(path, target.readAttributes()), path, target.realPath());
        }

        @Override
        public String getLocation() {
            return path.toString();
        }

        @Override
        public String getAbsoluteLocation() {
            return path.toString();
        }

        @Override
        public String getRevision() {
            return revision.formatText();
        }

        @Override
        public String getPortableRevision() {
            String relativePath = target.getRelativePath().toString();
            return new LocalRevision(revision.attributes(), path.endsWith(relativePath) ? "" : relativePath)
                    .formatText();
        }

        /** Another machine can have the directory at another real path, or a file server that hides its links. */
        @Override
        public boolean hasRevision(String text) {
            LocalRevision other = LocalRevision.parseText(text);
            boolean hasSameRoot = other.target().startsWith(target.realRoot() + "/");
            return other.attributes().equals(revision.attributes())
                    && (other.target().isEmpty()
                            || revision.target().isEmpty()
                            || (hasSameRoot
                                    ? other.target().equals(revision.target())
                                    : other.target().endsWith("/" + target.getRelativePath())));
        }

        @Override
        public boolean isUnchanged() throws IOException {
            return LocalRevision.formatAttributes(path, callWithTimeout(path, target::readAttributes))
                    .equals(revision.attributes());
        }

        @Override
        public SeekableByteChannel openChannel() throws IOException {
            return SharedDirectory.this.openChannel(
                    path, target, callWithTimeout(path, target::readAttributes).size());
        }
    }
}
