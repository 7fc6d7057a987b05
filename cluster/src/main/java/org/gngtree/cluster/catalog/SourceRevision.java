package org.gngtree.cluster.catalog;

import java.util.HashMap;
import java.util.Map;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;

/** The file from which a worker has read a chunk, if the request has stated no revision of it. */
public record SourceRevision(String location, String revision) {
    /** Throws if chunks of {@code source} stem from two revisions of one location. */
    static void checkChunks(Import source) {
        Map<String, String> revisionsByLocation = new HashMap<>();
        for (Import.Part part : source.chunks().values()) {
            SourceRevision read = part.sourceRevision();
            String first = read == null ? null : revisionsByLocation.putIfAbsent(read.location, read.revision);
            if (read != null && first != null && !first.equals(read.revision)) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        read.location + " has changed while it was loaded: chunk " + part.index() + " is from "
                                + read.revision + ", and an earlier one from " + first + "; abort import " + source.id()
                                + ", and load the file in a new one");
            }
        }
    }
}
