package org.gngtree.cluster.system;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.IntSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gngtree.api.Release;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.runtime.ClusterIdentity;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits the peers of this cluster that share a feature level with this node, and records their releases. Thread-safe.
 *
 * <p>Of two nodes of one cluster, the one with the later configuration lists the other. If neither does, the caller may belong
 * to a copy of the directories that runs without a recovery, and so has the cluster's id, keys and catalog.
 */
final class PeerAdmission {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerAdmission.class);

    /** The receiver that a caller states if its configuration lacks the address to which it has connected. */
    private static final String UNLISTED_RECEIVER = "unlisted";

    /** A later release may only append fields. Releases before 0.3.0 all send "protocol 1", and no name. */
    private static final Pattern IDENTITY = Pattern.compile(
            "(?:protocol 1|release (?<release>[\\w.-]+)), cluster (?<cluster>[\\w-]+)(?:, node (?<node>[\\w-]+))?"
                    + "(?:, receiver (?<receiver>[\\w/-]+))?(?:, generation (?<generation>\\d{1,18}))?");

    private static final Pattern CLUSTER_ID =
            Pattern.compile(", cluster (\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})");

    /** The last field of an identity. Releases before 0.5.0 have no feature level. */
    private static final Pattern LEVELS = Pattern.compile(", levels (?<min>\\d{1,9})-(?<max>\\d{1,9})");

    private static final String UNNUMBERED_RELEASE = "0.2.0 or older";
    private static final Duration LOG_INTERVAL = Duration.ofMinutes(10);
    private static final int MAX_WARNINGS_PER_INTERVAL = 2000;

    private final TransportOptions options;
    private final Map<String, String> releasesByAddress = new ConcurrentHashMap<>();
    private final CompletableFuture<String> replacementNotice = new CompletableFuture<>();
    private final Set<String> loggedWarnings = new HashSet<>();
    private volatile BiPredicate<String, String> isRegistered = (_, _) -> false;
    private volatile BiPredicate<UUID, String> isFormerPeer = (_, _) -> false;
    private volatile FeatureLevels supportedLevels = FeatureLevels.SUPPORTED;
    private volatile IntSupplier activeLevel = () -> FeatureLevels.INITIAL_LEVEL;
    private long intervalStartNanoTime = System.nanoTime();

    PeerAdmission(TransportOptions options) {
        this.options = options;
        releasesByAddress.put(options.address(), Release.NUMBER);
    }

    /** Returns the name of this node's {@link Frame.Type#HELLO} frames. */
    String getIdentity() {
        return describeSelf(options.identity().getClusterId()) + describeLevels();
    }

    /** Like {@link #getIdentity()}, for a peer for which {@link #findFormerCluster} has returned {@code clusterId}. */
    String getFormerIdentity(UUID clusterId) {
        return describeSelf(clusterId) + describeLevels();
    }

    private String describeLevels() {
        FeatureLevels levels = getUsableLevels();
        return ", levels " + levels.min() + "-" + levels.max();
    }

    private String describeSelf(UUID clusterId) {
        String name = options.nodeNamesByAddress().get(options.address());
        return "release %s, cluster %s%s".formatted(Release.NUMBER, clusterId, name == null ? "" : ", node " + name);
    }

    /** Like {@link #getIdentity()}, for a connection that this node opens to {@code address}. */
    String getIdentity(String address) {
        String name = options.nodeNamesByAddress().get(options.address());
        return name == null
                ? getIdentity()
                : "%s, receiver %s, generation %s%s"
                        .formatted(
                                describeSelf(options.identity().getClusterId()),
                                describeConfiguredNode(address),
                                getGeneration(name),
                                describeLevels());
    }

    void setFeatureLevels(FeatureLevels newSupportedLevels, IntSupplier newActiveLevel) {
        supportedLevels = newSupportedLevels;
        activeLevel = newActiveLevel;
    }

    private FeatureLevels getUsableLevels() {
        return supportedLevels.dropLevelsBelow(activeLevel.getAsInt());
    }

    /** Returns the levels that {@code identity} states, or null for a release before 0.5.0. */
    static @Nullable FeatureLevels parseLevels(String identity) {
        Matcher range = LEVELS.matcher(identity);
        return range.find()
                ? new FeatureLevels(Integer.parseInt(range.group("min")), Integer.parseInt(range.group("max")))
                : null;
    }

    /** Returns why the peer at {@code address} must end, if this cluster has left all of {@code peerLevels}. */
    Optional<String> checkOutdated(@Nullable FeatureLevels peerLevels, String address) {
        int level = activeLevel.getAsInt();
        return peerLevels == null || level <= peerLevels.max()
                ? Optional.empty()
                : Optional.of(
                        peerLevels.describeRefusal(options.nodeNamesByAddress().getOrDefault(address, address), level));
    }

    ClusterIdentity getClusterIdentity() {
        return options.identity();
    }

    void setRegistrationCheck(BiPredicate<String, String> check) {
        isRegistered = check;
    }

    void setFormerPeerCheck(BiPredicate<UUID, String> check) {
        isFormerPeer = check;
    }

    boolean isFormerPeer(UUID clusterId, String address) {
        return isFormerPeer.test(clusterId, address);
    }

    /** Returns the cluster of a peer that may call this node only with the polls of the replicated log. */
    Optional<UUID> findFormerCluster(String identity, String address) {
        Matcher field = CLUSTER_ID.matcher(identity);
        return Optional.ofNullable(field.find() ? UUID.fromString(field.group(1)) : null)
                .filter(clusterId -> isFormerPeer(clusterId, address))
                .filter(clusterId -> checkPeer(identity, address, clusterId).isEmpty());
    }

    /** Records the release of the peer at {@code address}, and returns the reason to refuse that peer, if there is one. */
    Optional<String> checkPeer(String identity, String address) {
        return checkPeer(identity, address, options.identity().getClusterId());
    }

    private Optional<String> checkPeer(String identity, String address, UUID clusterId) {
        Matcher fields = IDENTITY.matcher(identity);
        String ownName = options.nodeNamesByAddress().getOrDefault(options.address(), options.address());
        if (!fields.lookingAt() || !fields.group("cluster").equals(clusterId.toString())) {
            String peerName = fields.hasMatch() ? fields.group("node") : null;
            if (options.nodeNamesByAddress().containsKey(address)) {
                options.identity().recordForeignPeer(address);
            }
            return Optional.of(
                    "%s at %s identifies as '%s', but %s belongs to cluster %s; after a restore or a forced recovery, see 'gngtree adopt'"
                            .formatted(
                                    Objects.requireNonNullElse(peerName, "the node"),
                                    address,
                                    identity,
                                    ownName,
                                    clusterId));
        }
        String statedName = fields.group("node");
        String expectedReceiver = fields.group("receiver");
        long generation = Long.parseLong(Objects.requireNonNullElse(fields.group("generation"), "0"));
        if (expectedReceiver != null
                && statedName != null
                && !isCallerAdmitted(statedName, generation, address, expectedReceiver)) {
            return Optional.of(("%s at %s and %s at %s are not in each other's cluster.json, so one of them may belong"
                            + " to a restored copy of the cluster; otherwise, copy the current configuration to both")
                    .formatted(statedName, address, ownName, options.address()));
        }
        String release = Objects.requireNonNullElse(fields.group("release"), UNNUMBERED_RELEASE);
        releasesByAddress.put(address, release);
        FeatureLevels peerLevels = parseLevels(identity);
        FeatureLevels ownLevels = getUsableLevels();
        if (peerLevels != null && peerLevels.overlapsRange(ownLevels)) {
            return Optional.empty();
        }
        Optional<String> outdatedReason = checkOutdated(peerLevels, address);
        if (outdatedReason.isPresent()) {
            return outdatedReason;
        }
        String name = Objects.requireNonNullElse(
                statedName, options.nodeNamesByAddress().getOrDefault(address, "the node"));
        return Optional.of(
                "%s at %s runs release %s, but %s runs %s; they can use %s and %s, so install the same release on both"
                        .formatted(
                                name,
                                address,
                                release,
                                ownName,
                                Release.NUMBER,
                                peerLevels == null ? "no feature level" : peerLevels.describeRange(),
                                ownLevels.describeRange()));
    }

    /**
     * A caller that expects another node at this address has an outdated configuration. The catalog does not admit it, because
     * that of a copy lists the nodes of the original. This node's own configuration says nothing about a later generation.
     */
    private boolean isCallerAdmitted(String name, long generation, String address, String expectedReceiver) {
        return (name.equals(options.nodeNamesByAddress().get(address)) && generation <= getGeneration(name))
                || (expectedReceiver.equals(UNLISTED_RECEIVER)
                        ? isRegistered.test(name, address)
                        : expectedReceiver.equals(describeConfiguredNode(options.address())));
    }

    private String describeConfiguredNode(String address) {
        String name = options.nodeNamesByAddress().get(address);
        return name == null ? UNLISTED_RECEIVER : name + "/" + getGeneration(name);
    }

    private long getGeneration(String name) {
        return options.generationsByName().getOrDefault(name, 0L);
    }

    /** Returns the authorities of this node, or none without TLS. */
    List<X509Certificate> getAuthorities() {
        MutualTls tls = options.tls();
        return tls == null ? List.of() : tls.getKeyManager().getCredentials().caCertificates();
    }

    /** Returns the reason to refuse the key of {@code owner}, which is null without TLS. */
    Optional<String> checkKey(ReplacedKeys.@Nullable Owner owner) {
        MutualTls tls = options.tls();
        return tls == null || owner == null
                ? Optional.empty()
                : tls.getReplacedKeys().checkOwner(owner);
    }

    /** Returns the name of the frame that refuses the key of {@code owner}. A node that lags may have missed a readmission. */
    String selectRefusalName(ReplacedKeys.Owner owner) {
        ReplacedKeys keys = Objects.requireNonNull(options.tls()).getReplacedKeys();
        if (keys.isReplaced(owner)) {
            return Frame.REPLACED_KEY;
        }
        return keys.isCurrent() ? Frame.REMOVED_KEY : "";
    }

    /** Returns whether a refusal with {@code name} ends this process. A node that the leader serves is not removed. */
    boolean isFatalRefusal(String name) {
        MutualTls tls = options.tls();
        return name.equals(Frame.REPLACED_KEY)
                || name.equals(Frame.OUTDATED_PROGRAM)
                || (name.equals(Frame.REMOVED_KEY)
                        && tls != null
                        && !tls.getReplacedKeys().isCurrent());
    }

    CompletableFuture<String> getReplacementNotice() {
        return replacementNotice;
    }

    Optional<String> findRelease(String address) {
        return Optional.ofNullable(releasesByAddress.get(address));
    }

    /** Logs each distinct {@code warning} once per {@link #LOG_INTERVAL}, because a refused node retries indefinitely. */
    synchronized void logRefusal(String warning) {
        if (System.nanoTime() - intervalStartNanoTime > LOG_INTERVAL.toNanos()) {
            intervalStartNanoTime = System.nanoTime();
            loggedWarnings.clear();
        }
        if (loggedWarnings.size() < MAX_WARNINGS_PER_INTERVAL && loggedWarnings.add(warning)) {
            LOGGER.warn(warning);
        }
    }
}
