package org.gngtree.core.search;

import java.io.IOException;
import java.util.List;

/** The source of exact distances. */
@FunctionalInterface
public interface RowStore {
    /** Returns, for each request, the result of {@link Query#measureRow} for each of its rows. */
    List<double[]> measureRows(List<RowRequest> requests) throws IOException;
}
