package org.gngtree.core.codes;

/**
 * The lower and upper grid positions {@code u} of the cells of each table entry, and their signed squares {@code u * |u|}. An
 * unbounded edge has an infinite position and a square of 0.
 */
record TableEdges(float[] lower, float[] lowerSquares, float[] upper, float[] upperSquares) {
    /** Covers the rounding of a row's position and of an edge's coordinate, each below 2^-15 of a cell. */
    private static final float CELL_MARGIN = 0x1p-10f;

    /** Entry {@code 4 * word + part} has the index {@code part * entryCount / 4 + word}, so that shifts assemble the table. */
    static TableEdges computeEdges(int entryCount) {
        TableEdges edges = new TableEdges(
                new float[entryCount], new float[entryCount], new float[entryCount], new float[entryCount]);
        for (int entry = 0; entry < entryCount; entry++) {
            int index = entry % Integer.BYTES * (entryCount / Integer.BYTES) + entry / Integer.BYTES;
            int start = CodeGrid.decodeCell(entry) - CodeGrid.CELL_COUNT / 2;
            int end = start + CodeGrid.CELL_COUNT / entryCount;
            setEdge(start - CELL_MARGIN, index, edges.lower, edges.lowerSquares);
            setEdge(end + CELL_MARGIN, index, edges.upper, edges.upperSquares);
        }
        return edges;
    }

    private static void setEdge(float position, int index, float[] positions, float[] squares) {
        boolean isBounded = 2 * Math.abs(position) < CodeGrid.CELL_COUNT;
        positions[index] = isBounded ? position : position * Float.POSITIVE_INFINITY;
        squares[index] = isBounded ? position * Math.abs(position) : 0;
    }
}
