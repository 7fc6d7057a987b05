package org.gngtree.server.config;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaMiscPEMGenerator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.gngtree.cluster.system.NodeCredentials;
import org.gngtree.cluster.system.PemFiles;
import org.gngtree.cluster.system.ReplacedKeys;

/**
 * The private certificate authority of one cluster. It issues EC P-256 node certificates and is thread-safe.
 *
 * <p>Certificates are valid from 1970 to 9999 (RFC 5280, section 4.1.2.5), so that neither a wrong clock nor an expiry
 * date can disconnect the nodes. {@link ClusterInitializer#rotateCertificates} revokes them.
 */
final class CertificateAuthority {
    private static final Instant NOT_AFTER = Instant.parse("9999-12-31T23:59:59Z");
    private static final int SERIAL_NUMBER_BITS = 128;

    private final ConfigurationDirectory directory;
    private final X500Principal subject;
    private final KeyPair keys;

    private CertificateAuthority(ConfigurationDirectory directory, X500Principal subject, KeyPair keys) {
        this.directory = directory;
        this.subject = subject;
        this.keys = keys;
    }

    /** Writes the key and the self-signed certificate of a new authority, which {@code formerCertificates} follow in the file. */
    static void create(ConfigurationDirectory directory, UUID clusterId, List<X509Certificate> formerCertificates)
            throws IOException {
        try {
            var authority =
                    new CertificateAuthority(directory, new X500Principal("CN=gngtree " + clusterId), generateKeys());
            X509v3CertificateBuilder certificate = authority
                    .startCertificate(authority.subject, authority.keys.getPublic())
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
            writePrivateKey(directory.getCaKeyFile(), authority.keys.getPrivate());
            List<X509Certificate> certificates = new ArrayList<>(formerCertificates);
            certificates.addFirst(authority.signCertificate(certificate));
            writeCertificates(directory.getCaCertificateFile(), certificates);
        } catch (GeneralSecurityException | OperatorCreationException exception) {
            throw new IOException("cannot create the certificate authority: " + exception.getMessage(), exception);
        }
    }

    static CertificateAuthority open(ConfigurationDirectory directory) throws IOException {
        if (!Files.exists(directory.getCaKeyFile())) {
            throw new IOException(directory.getCaKeyFile()
                    + " does not exist; issue node certificates in the directory that 'gngtree init' created");
        }
        X509Certificate certificate = PemFiles.readCertificate(directory.getCaCertificateFile());
        var keys = new KeyPair(certificate.getPublicKey(), PemFiles.readPrivateKey(directory.getCaKeyFile()));
        if (!NodeCredentials.isMatchingPair(keys.getPublic(), keys.getPrivate())) {
            throw new IOException("%s is not the key of %s; restore the matching files, or rotate the certificates"
                    .formatted(directory.getCaKeyFile(), directory.getCaCertificateFile()));
        }
        return new CertificateAuthority(directory, certificate.getSubjectX500Principal(), keys);
    }

    /** Writes a new key and a certificate with which {@code node} acts as TLS server and as TLS client. */
    void issueCredentials(NodeConfiguration node) throws IOException {
        try {
            KeyPair nodeKeys = generateKeys();
            KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
            X509v3CertificateBuilder certificate = startCertificate(
                            new ReplacedKeys.Owner(node.name(), node.resolveGeneration()).toPrincipal(),
                            nodeKeys.getPublic())
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, listHostNames(node));
            writePrivateKey(directory.getNodeKeyFile(node.name()), nodeKeys.getPrivate());
            writeCertificates(directory.getNodeCertificateFile(node.name()), List.of(signCertificate(certificate)));
        } catch (GeneralSecurityException | OperatorCreationException exception) {
            throw new IOException(
                    "cannot issue the certificate of %s: %s".formatted(node.name(), exception.getMessage()), exception);
        }
    }

    /** The loopback names allow HTTPS requests from the node's own machine and through an SSH tunnel. */
    private static GeneralNames listHostNames(NodeConfiguration node) {
        return new GeneralNames(Stream.of(node.host(), "localhost", NodeAddress.LOOPBACK_HOST)
                .distinct()
                .map(host -> new GeneralName(
                        NodeAddress.parseLiteral(host).isPresent() ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new));
    }

    @SuppressWarnings("JavaUtilDate") // The Bouncy Castle builder takes java.util.Date.
    private X509v3CertificateBuilder startCertificate(X500Principal owner, PublicKey ownerKey)
            throws GeneralSecurityException, IOException {
        BigInteger serialNumber = new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()).add(BigInteger.ONE);
        var extensions = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        subject, serialNumber, Date.from(Instant.EPOCH), Date.from(NOT_AFTER), owner, ownerKey)
                .addExtension(Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(ownerKey))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        extensions.createAuthorityKeyIdentifier(keys.getPublic()));
    }

    private X509Certificate signCertificate(X509v3CertificateBuilder certificate)
            throws OperatorCreationException, CertificateException {
        var signer = new JcaContentSignerBuilder(NodeCredentials.SIGNATURE_ALGORITHM).build(keys.getPrivate());
        return new JcaX509CertificateConverter().getCertificate(certificate.build(signer));
    }

    static void writeCertificates(Path file, List<X509Certificate> certificates) throws IOException {
        List<PemObject> objects = new ArrayList<>();
        for (X509Certificate certificate : certificates) {
            objects.add(new JcaMiscPEMGenerator(certificate).generate());
        }
        writePem(file, objects);
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static void writePrivateKey(Path file, PrivateKey key) throws IOException {
        writePem(file, List.of(new PemObject("PRIVATE KEY", key.getEncoded())));
    }

    private static void writePem(Path file, List<PemObject> objects) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            for (PemObject object : objects) {
                writer.writeObject(object);
            }
        }
        PrivateFiles.writeText(file, text.toString());
    }
}
