package org.gngtree.core.gng;

/** Row indexes sorted into numbered groups by a stable counting sort. */
public final class RowGroups {
    /** The group of a row that is left out. */
    public static final int NO_GROUP = -1;

    private final int[] starts;
    private final int[] rowIndexes;

    private RowGroups(int[] starts, int[] rowIndexes) {
        this.starts = starts;
        this.rowIndexes = rowIndexes;
    }

    /** Puts row {@code firstRow + i} into group {@code groups[i]}, which is below {@code groupCount} or {@link #NO_GROUP}. */
    public static RowGroups sort(int[] groups, int groupCount, int firstRow) {
        int[] starts = new int[groupCount + 1];
        for (int group : groups) {
            if (group != NO_GROUP) {
                starts[group + 1]++;
            }
        }
        for (int group = 0; group < groupCount; group++) {
            starts[group + 1] += starts[group];
        }
        int[] positions = starts.clone();
        int[] rowIndexes = new int[starts[groupCount]];
        for (int index = 0; index < groups.length; index++) {
            if (groups[index] != NO_GROUP) {
                rowIndexes[positions[groups[index]]++] = firstRow + index;
            }
        }
        return new RowGroups(starts, rowIndexes);
    }

    public int getGroupCount() {
        return starts.length - 1;
    }

    /** Returns the position of a group in {@link #getRowIndexes}. It ends at the start of {@code group + 1}. */
    public int getStart(int group) {
        return starts[group];
    }

    public int[] getRowIndexes() {
        return rowIndexes;
    }
}
