package org.gngtree.cluster.system;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.List;

/**
 * The TLS identity of a node.
 *
 * @param caCertificates the authority of its cluster and, during a rotation, the former ones
 */
public record NodeCredentials(
        List<X509Certificate> caCertificates, X509Certificate certificate, PrivateKey privateKey) {
    public static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

    /** Reads PEM files and checks that they belong together. */
    public static NodeCredentials read(Path caCertificateFile, Path certificateFile, Path privateKeyFile)
            throws IOException {
        var credentials = new NodeCredentials(
                PemFiles.readCertificates(caCertificateFile),
                PemFiles.readCertificate(certificateFile),
                PemFiles.readPrivateKey(privateKeyFile));
        if (!isIssuedByAny(credentials.certificate, credentials.caCertificates)) {
            throw new IOException(
                    "%s was not issued by the authority in %s".formatted(certificateFile, caCertificateFile));
        }
        if (!isMatchingPair(credentials.certificate.getPublicKey(), credentials.privateKey)) {
            throw new IOException("%s is not the key of %s".formatted(privateKeyFile, certificateFile));
        }
        return credentials;
    }

    /** Returns whether {@code publicKey} verifies the signature of an empty message by {@code privateKey}. */
    public static boolean isMatchingPair(PublicKey publicKey, PrivateKey privateKey) {
        try {
            Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
            signature.initSign(privateKey);
            byte[] signatureBytes = signature.sign();
            signature.initVerify(publicKey);
            return signature.verify(signatureBytes);
        } catch (GeneralSecurityException incompatibleKey) {
            return false;
        }
    }

    static boolean isIssuedByAny(X509Certificate candidate, List<X509Certificate> authorities) {
        return authorities.stream().anyMatch(authority -> isIssuedBy(candidate, authority));
    }

    private static boolean isIssuedBy(X509Certificate candidate, X509Certificate authority) {
        try {
            candidate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException otherIssuer) {
            return false;
        }
    }
}
