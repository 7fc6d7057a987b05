package org.gngtree.cluster.storage;

import java.util.List;
import java.util.Optional;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.core.data.RowBlock;

/** What garbage collection and repair need to know about the files of an earlier format, which are being converted. */
public interface Conversions {
    /** Returns whether {@code name} is the output of a conversion that {@code catalog} has yet to commit. */
    boolean isUncommittedOutput(Catalog catalog, String name);

    /** Returns whether {@code catalog} lists the file that replaces {@code name}, so that no query reads it. */
    boolean isConverted(Catalog catalog, String name);

    /** Returns the reader of all rows and ids of file {@code name}, if that has an earlier format. */
    Optional<BlobStore.FileReader<List<RowBlock>>> findRowReader(String name);
}
