package org.gngtree.server.http;

import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.CaseRequest;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.core.data.Sha256;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** What the audit entry of a candidates request, or of a query with a case id, records. A digest is a body's SHA-256 hash. */
record CaseEvidence(@Nullable String caseId, String requestDigest) {
    /** Returns null if {@code request}, which was parsed from {@code body}, needs none. */
    static @Nullable CaseEvidence fromRequest(Object request, byte[] body) {
        String caseId = request instanceof CaseRequest caseRequest ? caseRequest.caseId() : null;
        if (caseId != null) {
            Arguments.checkRange("the length of 'case_id'", caseId.length(), 1, CaseRequest.MAX_CASE_ID_LENGTH);
        }
        return caseId == null && !(request instanceof CandidatesRequest)
                ? null
                : new CaseEvidence(
                        caseId, HexFormat.of().formatHex(Sha256.createDigest().digest(body)));
    }

    /** Encodes {@code answer} as the response will, because the entry is written first and the answer may be too large to hold. */
    static String digestAnswer(Object answer) {
        MessageDigest digest = Sha256.createDigest();
        try {
            ApiJson.MAPPER.writeValue(new DigestOutputStream(OutputStream.nullOutputStream(), digest), answer);
        } catch (JacksonException exception) {
            // An answer may fetch its labels while it is written.
            throw exception.getCause() instanceof ApiException fetchError ? fetchError : exception;
        }
        return HexFormat.of().formatHex(digest.digest());
    }
}
