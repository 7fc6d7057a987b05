package org.gngtree.cluster.node;

import org.gngtree.api.TokenStatus;

/** What the access control of a node needs from the catalog. */
public interface TokenAuthority {
    /** Starts the secret of every named token, and none in the configuration. */
    String SECRET_PREFIX = "gngt_";

    /**
     * Returns the active token with {@code secret}, without blocking. Throws {@code UNAUTHENTICATED} if there is none, and
     * {@code UNAVAILABLE} if this node may have missed its creation or revocation.
     */
    TokenStatus verifySecret(String secret);

    /** Returns the name of the dataset to which import {@code importId} belongs, or throws. */
    String findImportDataset(long importId);
}
