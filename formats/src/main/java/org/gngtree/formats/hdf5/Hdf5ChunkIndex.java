package org.gngtree.formats.hdf5;

import io.jhdf.Constants;
import java.nio.ByteBuffer;
import java.util.Optional;

/** Locates the chunks of an HDF5 dataset, reading only the blocks of the index that lead to the requested one. */
@FunctionalInterface
interface Hdf5ChunkIndex {
    /** The arguments count chunks, not elements. Returns nothing for a chunk that was never written. */
    Optional<Chunk> findChunk(long rowIndex, long columnIndex);

    /** {@code filterMask} has a bit set for each filter that the writer skipped. */
    record Chunk(long address, long storedBytes, int filterMask) {
        /** Parses an index entry: the address and, if the dataset has filters, the stored size and the filter mask. */
        static Optional<Chunk> parseEntry(Hdf5Storage storage, ByteBuffer entry, int chunkBytes) {
            long address = storage.readAddress(entry);
            if (address == Constants.UNDEFINED_ADDRESS) {
                return Optional.empty();
            }
            return Optional.of(
                    entry.hasRemaining()
                            ? new Chunk(
                                    address,
                                    Hdf5Storage.readInteger(entry, entry.remaining() - Integer.BYTES),
                                    entry.getInt())
                            : new Chunk(address, chunkBytes, 0));
        }
    }
}
