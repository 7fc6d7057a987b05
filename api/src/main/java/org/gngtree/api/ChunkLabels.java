package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/** The labels of one chunk, one per row. Their JSON form has at most {@link ImportSession#MAX_CHUNK_BYTES}, where an escape sequence counts as one byte. */
public record ChunkLabels(@JsonProperty(required = true) List<String> labels) {
    /** The upper limit of one label's size in UTF-8. */
    public static final int MAX_LABEL_BYTES = 1024;
}
