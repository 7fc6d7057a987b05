package org.gngtree.cluster.system;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;

/** Reads X.509 certificates and unencrypted PKCS#8 EC keys from PEM files. */
public final class PemFiles {
    private PemFiles() {}

    public static X509Certificate readCertificate(Path file) throws IOException {
        return readCertificates(file).getFirst();
    }

    /** Returns at least one certificate. */
    public static List<X509Certificate> readCertificates(Path file) throws IOException {
        try {
            List<X509Certificate> certificates =
                    CertificateFactory.getInstance("X.509")
                            .generateCertificates(new ByteArrayInputStream(readBytes(file)))
                            .stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (certificates.isEmpty()) {
                throw new CertificateException("it is empty");
            }
            return certificates;
        } catch (GeneralSecurityException exception) {
            throw new IOException(file + " is not a PEM certificate: " + exception.getMessage(), exception);
        }
    }

    public static PrivateKey readPrivateKey(Path file) throws IOException {
        String base64 = new String(readBytes(file), StandardCharsets.US_ASCII).replaceAll("-----[A-Z ]+-----", "");
        try {
            return KeyFactory.getInstance("EC")
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64)));
        } catch (GeneralSecurityException | IllegalArgumentException exception) {
            throw new IOException(file + " is not an unencrypted PKCS#8 EC private key in PEM format", exception);
        }
    }

    private static byte[] readBytes(Path file) throws IOException {
        if (!Files.isReadable(file)) {
            throw new IOException("credential file " + file + " does not exist or is not readable");
        }
        return Files.readAllBytes(file);
    }
}
