package org.gngtree.cluster.node;

import java.time.Duration;
import java.util.function.Consumer;
import org.gngtree.cluster.config.Revocations;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;

/**
 * The {@link Revocations} that this node enforces: those of its catalog and, until it has one, those that it stored before its
 * restart. The stored ones may refuse a leader that was readmitted since, so the other coordinators are asked for later ones. Thread-safe.
 */
public final class RevocationTracker {
    private static final RpcMethod<Boolean, Revocations> GET_REVOCATIONS = RpcMethod.define(
            "catalog.revocations", RpcMethod.Purpose.CONTROL, Duration.ofSeconds(10), Boolean.class, Revocations.class);
    private static final Duration FETCH_INTERVAL = Duration.ofSeconds(5);
    private static final Duration MAX_LEADER_DELAY = Duration.ofSeconds(1);

    private final NodeContext node;
    private volatile Revocations revocations = Revocations.NONE;
    private volatile Consumer<Revocations> listener = _ -> {};

    RevocationTracker(NodeContext node) {
        this.node = node;
        node.catalogClient()
                .addListener(catalog -> setRevocations(catalog.memberChanges().revocations()));
        node.rpc().registerHandler(GET_REVOCATIONS, _ -> revocations);
    }

    /** Calls {@code newListener}, which must not block, with {@code stored} and each change. Must precede the start of the node. */
    public void trackFrom(Revocations stored, Consumer<Revocations> newListener) {
        listener = newListener;
        setRevocations(stored);
    }

    /** Returns whether a leader has just updated this node, which therefore knows of all readmissions and is not removed itself. */
    public boolean isCurrent() {
        return node.catalogClient().hasRecentCatalog(MAX_LEADER_DELAY);
    }

    void start() {
        if (!revocations.removals().isEmpty()) {
            node.tasks()
                    .repeatWhile("Fetching revocations", this::lacksCatalog, FETCH_INTERVAL, this::fetchRevocations);
        }
    }

    private boolean lacksCatalog() {
        return node.getCatalog().revision() == 0;
    }

    private void fetchRevocations() {
        for (String address : node.settings().coordinatorAddresses()) {
            Tasks.tryAction(
                    "Fetching the revocations of " + address,
                    () -> adoptIfLater(node.rpc().callAddress(address, GET_REVOCATIONS, true)));
        }
    }

    private synchronized void adoptIfLater(Revocations fetched) {
        if (lacksCatalog() && fetched.revision() > revocations.revision()) {
            setRevocations(fetched);
        }
    }

    private synchronized void setRevocations(Revocations changed) {
        if (!changed.equals(revocations)) {
            revocations = changed;
            listener.accept(changed);
        }
    }
}
