package org.gngtree.server.config;

import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.gngtree.core.data.Sha256;

/**
 * The SHA-256 hashes of the accepted API tokens, in hexadecimal. Several hashes per role allow token rotation. A token
 * has 256 random bits, so its hash needs neither a salt nor key stretching.
 */
public record SecurityConfiguration(List<String> adminTokenHashes, List<String> queryTokenHashes) {
    private static final int TOKEN_BYTES = 32;

    public SecurityConfiguration {
        if (adminTokenHashes == null || queryTokenHashes == null) {
            throw new IllegalArgumentException("security needs admin_token_hashes and query_token_hashes");
        }
        adminTokenHashes = List.copyOf(adminTokenHashes);
        queryTokenHashes = List.copyOf(queryTokenHashes);
    }

    public static String hashToken(String token) {
        return HexFormat.of().formatHex(Sha256.createDigest().digest(token.getBytes(StandardCharsets.UTF_8)));
    }

    /** The prefix identifies a leaked token and keeps it from being parsed as a command line option. */
    static String generateToken() {
        byte[] bytes = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(bytes);
        return "gng_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }
}
