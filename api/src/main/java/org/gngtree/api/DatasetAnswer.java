package org.gngtree.api;

import org.jspecify.annotations.Nullable;

/** The state of the dataset that answered a request. See {@link Answer}. */
public interface DatasetAnswer {
    long version();

    @Nullable
    Long generation();

    @Nullable
    Long revision();

    @Nullable
    String clusterId();
}
