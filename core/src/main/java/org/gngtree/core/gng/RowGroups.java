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
        return sort(groups, groupCount, createRange(firstRow, groups.length), 0);
    }

    /** Like {@link #sort(int[], int, int)}, for the rows {@code sourceIndexes[start + i]}. */
    public static RowGroups sort(int[] groups, int groupCount, int[] sourceIndexes, int start) {
        int[] starts = computeStarts(groups, groupCount);
        int[] rowIndexes = new int[starts[groupCount]];
        scatterIndexes(groups, starts.clone(), sourceIndexes, start, rowIndexes);
        return new RowGroups(starts, rowIndexes);
    }

    /** Returns where each group starts, and where the last ends. */
    private static int[] computeStarts(int[] groups, int groupCount) {
        int[] starts = countRows(groups, groupCount);
        starts[0] = 0;
        for (int group = 0; group < groupCount; group++) {
            starts[group + 1] += starts[group];
        }
        return starts;
    }

    /** Returns the size of each group at the index of the group plus one, which is 0 for {@link #NO_GROUP}. */
    private static int[] countRows(int[] groups, int groupCount) {
        int[] counts = new int[groupCount + 1];
        for (int group : groups) {
            counts[group + 1]++;
        }
        return counts;
    }

    private static void scatterIndexes(
            int[] groups, int[] positions, int[] sourceIndexes, int start, int[] rowIndexes) {
        for (int index = 0; index < groups.length; index++) {
            if (groups[index] != NO_GROUP) {
                rowIndexes[positions[groups[index]]++] = sourceIndexes[start + index];
            }
        }
    }

    /** Returns the indexes of {@code rowCount} consecutive rows. */
    public static int[] createRange(int firstRow, int rowCount) {
        int[] rowIndexes = new int[rowCount];
        for (int index = 0; index < rowCount; index++) {
            rowIndexes[index] = firstRow + index;
        }
        return rowIndexes;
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
