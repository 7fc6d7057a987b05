package org.gngtree.cluster.system;

import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.security.auth.x500.X500Principal;
import org.gngtree.cluster.config.Revocations;

/**
 * The highest known generation of each node's name, and the removed nodes. A certificate states the generation for which it was issued, so the
 * key of a replaced node can be refused although the cluster's authority has certified it. Thread-safe.
 */
public final class ReplacedKeys {
    private final Map<String, Long> generations = new ConcurrentHashMap<>();
    private volatile Revocations revocations = Revocations.NONE;
    private volatile BooleanSupplier isCurrent = () -> false;

    public void setRevocations(Revocations newRevocations) {
        revocations = newRevocations;
    }

    /** {@code check}, which must not block, tells whether a leader has just confirmed the revocations. */
    public void setCurrencyCheck(BooleanSupplier check) {
        isCurrent = check;
    }

    boolean isCurrent() {
        return isCurrent.getAsBoolean();
    }

    /** Unlike a removal, a replacement is never undone. */
    boolean isReplaced(Owner owner) {
        return owner.generation < generations.getOrDefault(owner.name, 0L);
    }

    public void recordGeneration(String name, long generation) {
        generations.merge(name, generation, Math::max);
    }

    /** Returns the reason to refuse the key of {@code owner}, if there is one. */
    Optional<String> checkOwner(Owner owner) {
        long latestGeneration = generations.getOrDefault(owner.name, 0L);
        return owner.generation >= latestGeneration
                ? revocations.checkNode(owner.name, owner.generation)
                : Optional.of(
                        ("%s has been replaced: its certificate has generation %d, but the cluster knows generation"
                                        + " %d. Stop this node for good or, if it is the replacement, copy its current"
                                        + " credentials to it")
                                .formatted(owner.name, owner.generation, latestGeneration));
    }

    /** The subject of a node's certificate. Up to release 0.3.0 it has no generation, which means 0. */
    public record Owner(String name, long generation) {
        /** The generationQualifier of RFC 4519. */
        private static final String GENERATION_OID = "2.5.4.44";

        private static final String GENERATION_KEYWORD = "GENERATION";

        public static Owner fromCertificate(X509Certificate certificate) {
            String subject = certificate
                    .getSubjectX500Principal()
                    .getName(X500Principal.RFC2253, Map.of(GENERATION_OID, GENERATION_KEYWORD));
            return new Owner(
                    findAttribute(subject, "CN").orElse(""),
                    findAttribute(subject, GENERATION_KEYWORD)
                            .map(Long::valueOf)
                            .orElse(0L));
        }

        public X500Principal toPrincipal() {
            return new X500Principal("CN=%s,%s=%d".formatted(name, GENERATION_OID, generation));
        }

        private static Optional<String> findAttribute(String subject, String keyword) {
            try {
                return new LdapName(subject)
                        .getRdns().stream()
                                .filter(attribute -> attribute.getType().equals(keyword))
                                .map(Rdn::getValue)
                                .map(Object::toString)
                                .findFirst();
            } catch (InvalidNameException exception) {
                throw new IllegalArgumentException("the subject '" + subject + "' is no distinguished name", exception);
            }
        }
    }
}
