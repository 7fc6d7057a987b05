package org.gngtree.server.http;

import java.io.Serial;
import java.util.LinkedHashMap;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/** The attribute columns of an upload while it is parsed. Each takes memory even if it is empty, so their number is limited at once. */
final class AttributeMap<K, V> extends LinkedHashMap<K, V> {
    @Serial
    private static final long serialVersionUID = 1;

    @Override
    public @Nullable V put(K name, V values) {
        if (containsKey(name) || size() == DatasetSchema.MAX_ATTRIBUTE_COUNT) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "attributes must have at most " + DatasetSchema.MAX_ATTRIBUTE_COUNT
                            + " columns with distinct names, but also has '" + name + "'");
        }
        return super.put(name, values);
    }
}
