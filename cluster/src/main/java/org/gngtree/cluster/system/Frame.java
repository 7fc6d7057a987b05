package org.gngtree.cluster.system;

import java.io.IOException;
import java.nio.charset.StandardCharsets;

/**
 * The unit of the transport protocol. On the wire, in big-endian order:
 *
 * <pre>
 * uint8 type | uint8 name length | int32 payload length | int64 call id | name (UTF-8) | payload
 * </pre>
 */
record Frame(Type type, long callId, String name, byte[] payload) {
    static final int HEADER_BYTES = 14;
    static final int MAX_NAME_BYTES = 255;
    static final String REPLACED_KEY = "replaced key";
    static final String REMOVED_KEY = "removed key";
    static final String OUTDATED_PROGRAM = "outdated program";
    static final Frame HEARTBEAT = new Frame(Type.HEARTBEAT, 0, "", new byte[0]);

    static Frame createText(Type type, long callId, String name, String text) {
        return new Frame(type, callId, name, text.getBytes(StandardCharsets.UTF_8));
    }

    String getText() {
        return new String(payload, StandardCharsets.UTF_8);
    }

    /** The header, {@link #HELLO} and {@link #REFUSAL} must stay the same in all releases. */
    enum Type {
        /**
         * The first frame of each side; the listening side sends it once it has admitted the other. The name states the
         * release, cluster and node for {@link PeerAdmission}. The payload is the address on whose behalf the connecting side
         * accepts requests, or empty.
         */
        HELLO(0),
        /** Rejects a {@link #HELLO}, or with the name {@link #REPLACED_KEY} or {@link #REMOVED_KEY} the receiver's key, or with {@link #OUTDATED_PROGRAM} its program. The payload is the reason. */
        REFUSAL(1),
        /** The name is the method. */
        REQUEST(2),
        REPLY(3),
        /** Ends a call without a reply. The payload is the reason. */
        FAILURE(4),
        /** Shows that the sender is alive while it receives a frame or works on a request. */
        HEARTBEAT(5);

        private static final Type[] VALUES = values();

        final int code;

        Type(int code) {
            this.code = code;
        }

        static Type fromCode(int code) throws IOException {
            for (Type type : VALUES) {
                if (type.code == code) {
                    return type;
                }
            }
            throw new IOException("frame type " + code + " is unknown");
        }
    }
}
