package org.gngtree.api;

import org.jspecify.annotations.Nullable;

/** A request that can name the case to which it belongs. */
public interface CaseRequest {
    int MAX_CASE_ID_LENGTH = 256;

    /** Returns the text that the audit entry records, together with digests of the request and of the answer. */
    @Nullable
    String caseId();
}
