package org.gngtree.cluster.raft;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;
import org.gngtree.api.Release;
import org.gngtree.cluster.config.FeatureLevels;
import org.jspecify.annotations.Nullable;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Identifies the process that sent a Raft request, whose header has only a name. It travels as CBOR in a protobuf field
 * that Ratis does not define.
 *
 * @param release makes a release before 0.5.0 refuse the request
 * @param featureLevels null in a request of such a release
 * @param claims the sender's {@link MemberGenerations} after it composed the request
 */
record SenderStamp(String release, @Nullable FeatureLevels featureLevels, Map<String, NameClaim> claims) {
    private static final int FIELD_NUMBER = 1000;
    private static final CBORMapper MAPPER = new CBORMapper();

    /** Throws if {@code header} comes from a program without a common feature level, or fails {@link MemberGenerations#checkSender}. */
    static void checkHeader(RaftRpcRequestProto header, MemberGenerations generations) throws IOException {
        List<ByteString> values =
                header.getUnknownFields().getField(FIELD_NUMBER).getLengthDelimitedList();
        SenderStamp stamp =
                values.isEmpty() ? null : MAPPER.readValue(values.getFirst().toByteArray(), SenderStamp.class);
        if (stamp == null
                || stamp.featureLevels == null
                || !stamp.featureLevels.overlapsRange(FeatureLevels.SUPPORTED)) {
            throw new IOException("%s runs a release that is incompatible with %s"
                    .formatted(header.getRequestorId().toStringUtf8(), Release.NUMBER));
        }
        generations.checkSender(stamp.claims);
    }

    RaftRpcRequestProto addToHeader(RaftRpcRequestProto header) {
        UnknownFieldSet.Field field = UnknownFieldSet.Field.newBuilder()
                .addLengthDelimited(ByteString.copyFrom(MAPPER.writeValueAsBytes(this)))
                .build();
        return header.toBuilder()
                .setUnknownFields(UnknownFieldSet.newBuilder()
                        .addField(FIELD_NUMBER, field)
                        .build())
                .build();
    }
}
