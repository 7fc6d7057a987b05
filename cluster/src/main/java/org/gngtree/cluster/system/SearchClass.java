package org.gngtree.cluster.system;

/** The classes of searches, none of which can use up the part of the {@link BackgroundReservation} that another is entitled to. */
enum SearchClass {
    CHEAP("query"),
    EXPENSIVE("expensive"),
    BATCH("batch");

    /** The prefix of the names of its threads. */
    final String threadName;

    SearchClass(String threadName) {
        this.threadName = threadName;
    }
}
