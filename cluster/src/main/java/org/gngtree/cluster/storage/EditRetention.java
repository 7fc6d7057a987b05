package org.gngtree.cluster.storage;

import org.gngtree.cluster.catalog.Catalog;

/** Keeps the evidence of edits that a restored catalog can lack after the {@link GarbageCollector} or a purge has deleted their files. The methods block. */
public interface EditRetention {
    /** Called for the committed edit file {@code name} once {@code catalog} no longer lists it. */
    void retainFile(Catalog catalog, String name);

    /** Called before a purge deletes the orphaned, committed edit file {@code name}. An exception keeps the file. */
    void retainPurgedFile(String name);

    /** Called before the files of this node are compared with {@code catalog}, whose history may be new. */
    void restoreFiles(Catalog catalog);
}
