package org.gngtree.server.http;

import org.gngtree.cluster.system.NodeKeyManager;
import org.gngtree.server.config.SecurityConfiguration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of an {@link ApiServer}.
 *
 * @param security null for plain HTTP without tokens
 */
public record HttpOptions(
        String bindHost, int port, @Nullable Security security, ApiLimits limits) {

    /** Tokens are accepted only over TLS, so the two are configured together. */
    public record Security(NodeKeyManager keyManager, SecurityConfiguration tokens) {}
}
