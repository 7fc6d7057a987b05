package org.gngtree.formats.hdf5;

/** The shape of the chunks of an HDF5 dataset. A dataset of {@code rank} 1 has one column. */
record Hdf5ChunkShape(int rank, int rowCount, int columnCount, int elementBytes) {
    int getBytes() {
        return Math.multiplyExact(Math.multiplyExact(rowCount, columnCount), elementBytes);
    }
}
