package org.gngtree.system.history;

/** The first line of a history file. A history covers one dataset, which no other client modifies. */
public record HistoryHeader(String format, int formatVersion, String dataset, int dimension) {
    static final String FORMAT = "gngtree-history";
    static final int FORMAT_VERSION = 1;

    public static HistoryHeader create(String dataset, int dimension) {
        return new HistoryHeader(FORMAT, FORMAT_VERSION, dataset, dimension);
    }
}
