package org.gngtree.formats.numpy;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.io.IOUtils;
import org.gngtree.formats.matrix.ArrayBinding;
import org.gngtree.formats.matrix.BinaryFile;
import org.gngtree.formats.matrix.BoundMatrixReader;
import org.gngtree.formats.matrix.MatrixLayout;
import org.gngtree.formats.matrix.MatrixReader;
import org.gngtree.formats.reader.ColumnNames;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.RowReader;
import org.gngtree.formats.storage.InputFile;

/**
 * Reads one array of NumPy's {@code .npz} format, a ZIP archive of {@code .npy} files: by default the only array, or the
 * only matrix. An entry is a stream, so a column-major array is first extracted to a temporary file.
 */
public final class NpzReader {
    private static final String ENTRY_SUFFIX = ".npy";

    private final String location;
    private final Deque<Closeable> resources;
    private final ZipFile archive;
    private final List<String> names;
    private final MatrixReader rows;
    private final ArrayBinding binding;

    private NpzReader(InputFile input, ReadOptions options, Deque<Closeable> resources) throws IOException {
        location = input.getLocation();
        this.resources = resources;
        archive = registerResource(openArchive(location, registerResource(input.openChannel())));
        names = listArrays(archive);
        binding = new ArrayBinding(input, options, name -> ColumnNames.containsName(names, name));
        String vectorName = selectArray(options);
        rows = openMatrix(vectorName);
        binding.openValueArrays(
                names.stream()
                        .filter(name -> !ColumnNames.areEqual(name, vectorName))
                        .toList(),
                (name, isLabel) -> new NpyValues(registerResource(openArray(name)), name, rows.countRows(), isLabel));
    }

    public static RowReader open(InputFile input, ReadOptions options) throws IOException {
        Deque<Closeable> resources = new ArrayDeque<>();
        try {
            NpzReader reader = new NpzReader(input, options, resources);
            return new BoundMatrixReader(
                    reader.binding, reader.rows, () -> IOUtils.close(resources.toArray(Closeable[]::new)));
        } catch (IOException | RuntimeException exception) {
            IOUtils.closeQuietly(resources);
            throw exception;
        }
    }

    public static boolean hasArray(InputFile input, String name) throws IOException {
        try (SeekableByteChannel channel = input.openChannel();
                ZipFile archive = openArchive(input.getLocation(), channel)) {
            return ColumnNames.indexOfName(listArrays(archive), name) >= 0;
        }
    }

    private <T extends Closeable> T registerResource(T resource) {
        resources.push(resource);
        return resource;
    }

    private static List<String> listArrays(ZipFile archive) {
        return Collections.list(archive.getEntries()).stream()
                .map(ZipArchiveEntry::getName)
                .filter(name -> name.endsWith(ENTRY_SUFFIX))
                .map(name -> name.substring(0, name.length() - ENTRY_SUFFIX.length()))
                .toList();
    }

    private static ZipFile openArchive(String location, SeekableByteChannel channel) throws IOException {
        try {
            return ZipFile.builder().setSeekableByteChannel(channel).get();
        } catch (IOException exception) {
            InvalidVectorFileException.rethrowSourceFailure(exception);

            throw new InvalidVectorFileException(
                    location,
                    0,
                    "cannot be read: the file is truncated or is not a ZIP archive: " + exception.getCause());
        }
    }

    private String selectArray(ReadOptions options) throws IOException {
        List<String> candidates =
                binding.listMatrixNames().isEmpty() ? listMatrices(options) : binding.listMatrixNames();
        if (candidates.size() != 1) {
            throw new InvalidVectorFileException(
                    location, "--vector-column must name one of its arrays: " + ColumnNames.formatNames(names));
        }
        return candidates.getFirst();
    }

    private List<String> listMatrices(ReadOptions options) throws IOException {
        List<String> matrixNames = new ArrayList<>();
        for (String name : names) {
            try (BinaryFile file = openArray(name)) {
                if (ColumnNames.indexOfName(options.ignoredColumns(), name) < 0
                        && (names.size() == 1 || NpyHeader.readHeader(file).canHoldVectors(file))) {
                    matrixNames.add(name);
                }
            }
        }
        return matrixNames;
    }

    private MatrixReader openMatrix(String name) throws IOException {
        BinaryFile file = registerResource(openArray(name));
        MatrixLayout layout = NpyHeader.parseLayout(file);
        boolean isColumnMajor = layout.arrangement() == MatrixLayout.Arrangement.COLUMN_MAJOR;
        return new MatrixReader(isColumnMajor ? extractArray(name) : file, layout);
    }

    private BinaryFile extractArray(String name) throws IOException {
        FileChannel copy = registerResource(FileChannel.open(
                Files.createTempFile("gngtree-", ENTRY_SUFFIX),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE));
        try (ZipEntryChannel entry = openEntry(name)) {
            IOUtils.copyLarge(Channels.newInputStream(entry), Channels.newOutputStream(copy));
        }
        return new BinaryFile(location, copy);
    }

    private BinaryFile openArray(String name) throws IOException {
        return new BinaryFile(location, openEntry(name));
    }

    private ZipEntryChannel openEntry(String name) throws IOException {
        String entryName = names.get(ColumnNames.findColumn(location, names, name)) + ENTRY_SUFFIX;
        return new ZipEntryChannel(location, archive, archive.getEntry(entryName));
    }
}
