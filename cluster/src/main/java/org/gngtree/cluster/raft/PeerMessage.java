package org.gngtree.cluster.raft;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.gngtree.cluster.raft.RatisOptions.Member;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * A request or reply of the state poll, encoded as CBOR.
 *
 * @param incarnation identifies the sender's process
 * @param started whether the sender's Raft port is open
 * @param claims the sender's {@link MemberGenerations}
 * @param configuredNames the coordinators in the sender's options
 * @param termWriteMillis the time that the sender last measured for a durable write, as of a term
 * @param minTerm in a request, the term that the receiver must durably reach before it replies
 */
record PeerMessage(
        int formatVersion,
        UUID clusterId,
        Member sender,
        UUID incarnation,
        boolean started,
        MemberState state,
        Map<String, NameClaim> claims,
        List<String> configuredNames,
        long termWriteMillis,
        long minTerm) {
    static final int FORMAT_VERSION = 3;
    private static final CBORMapper MAPPER = new CBORMapper();

    static PeerMessage fromBytes(byte[] bytes) {
        return MAPPER.readValue(bytes, PeerMessage.class);
    }

    void checkOrigin(UUID expectedClusterId) {
        if (formatVersion != FORMAT_VERSION || !expectedClusterId.equals(clusterId)) {
            throw new IllegalArgumentException("peer message has formatVersion %d and clusterId %s; expected %d and %s"
                    .formatted(formatVersion, clusterId, FORMAT_VERSION, expectedClusterId));
        }
    }

    byte[] toBytes() {
        return MAPPER.writeValueAsBytes(this);
    }
}
