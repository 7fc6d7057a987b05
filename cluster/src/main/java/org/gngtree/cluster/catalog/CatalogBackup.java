package org.gngtree.cluster.catalog;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.gngtree.core.data.CorruptDataException;

/**
 * A catalog as one file: the magic line, the catalog in the {@link CatalogFormat}, and the big-endian CRC32C of both.
 *
 * @param snapshot the encoded catalog with which a restore starts
 */
public record CatalogBackup(byte[] snapshot, Epoch epoch) {
    private static final byte[] MAGIC = "gngtree catalog backup\n".getBytes(StandardCharsets.US_ASCII);

    public static byte[] encodeCatalog(Catalog catalog) {
        byte[] snapshot = CatalogFormat.encodeSnapshot(catalog);
        return ByteBuffer.allocate(MAGIC.length + snapshot.length + Integer.BYTES)
                .put(MAGIC)
                .put(snapshot)
                .putInt(computeChecksum(snapshot))
                .array();
    }

    /** Throws unless {@code input}, the content of {@code file}, is an intact backup that this release can decode. */
    public static CatalogBackup decodeBackup(InputStream input, String file) throws IOException {
        if (!Arrays.equals(input.readNBytes(MAGIC.length), MAGIC)) {
            throw new CorruptDataException(file + " is not a file that 'gngtree backup' has written");
        }
        byte[] bytes = input.readAllBytes();
        byte[] snapshot = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
        if (snapshot.length == 0 || ByteBuffer.wrap(bytes).getInt(snapshot.length) != computeChecksum(snapshot)) {
            throw new CorruptDataException("the backup " + file + " is corrupt or truncated");
        }
        Catalog catalog = CatalogFormat.decodeValue(snapshot, Catalog.class);
        return new CatalogBackup(
                requeueBuilds(catalog).map(CatalogFormat::encodeSnapshot).orElse(snapshot), catalog.findEpoch());
    }

    /** Applies {@link BuildCommands.RequeueBuild} where it has an effect, since the leader cannot propose it at feature level 1. */
    private static Optional<Catalog> requeueBuilds(Catalog catalog) {
        List<Build> builds =
                catalog.builds().values().stream().filter(Build::canRestart).toList();
        if (builds.isEmpty()) {
            return Optional.empty();
        }
        CatalogEditor editor = new CatalogEditor(catalog, 0, true);
        builds.forEach(build -> new BuildCommands.RequeueBuild(build.id()).applyTo(editor));
        return Optional.of(editor.toCatalog(
                LogEntry.extendHistoryHash(catalog.historyHash(), MAGIC),
                catalog.findPosition().leaderId()));
    }

    private static int computeChecksum(byte[] snapshot) {
        CRC32C checksum = new CRC32C();
        checksum.update(MAGIC);
        checksum.update(snapshot);
        return (int) checksum.getValue();
    }
}
