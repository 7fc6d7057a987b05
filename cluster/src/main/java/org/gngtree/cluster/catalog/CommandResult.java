package org.gngtree.cluster.catalog;

import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.rpc.Codec;
import org.jspecify.annotations.Nullable;

/** The outcome of a committed command: the position that it produced, and its value or the reason for its rejection. */
public record CommandResult(
        HistoryPosition position, long value, @Nullable ErrorCode errorCode, String errorMessage) {
    public static final Codec<CommandResult> CODEC = Codec.createCbor(CommandResult.class);

    /** Returns the result of a command that was refused without changing the catalog. */
    public static CommandResult createRefusal(ErrorCode errorCode, String errorMessage) {
        return new CommandResult(Catalog.EMPTY.findPosition(), 0, errorCode, errorMessage);
    }

    /** Returns the value, or throws if the command was rejected. */
    public long requireValue() {
        if (errorCode != null) {
            throw new ApiException(errorCode, errorMessage);
        }
        return value;
    }
}
