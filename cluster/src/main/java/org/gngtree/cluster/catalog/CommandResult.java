package org.gngtree.cluster.catalog;

import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.rpc.Codec;
import org.jspecify.annotations.Nullable;

/** The outcome of a committed command: the revision that it produced, and its value or the reason for its rejection. */
public record CommandResult(
        long revision, long value, @Nullable ErrorCode errorCode, String errorMessage) {
    public static final Codec<CommandResult> CODEC = Codec.createCbor(CommandResult.class);

    /** Returns the value, or throws if the command was rejected. */
    public long requireValue() {
        if (errorCode != null) {
            throw new ApiException(errorCode, errorMessage);
        }
        return value;
    }
}
