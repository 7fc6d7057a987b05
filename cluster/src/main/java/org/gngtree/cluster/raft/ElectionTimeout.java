package org.gngtree.cluster.raft;

import java.lang.reflect.Field;
import java.time.Duration;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the election timeout of a running member. Ratis has no method for that, and a restart is no substitute: it needs
 * replies from more members than an election does. One thread uses this class.
 */
final class ElectionTimeout {
    private static final Logger LOGGER = LoggerFactory.getLogger(ElectionTimeout.class);

    private final RaftServer.Division division;

    ElectionTimeout(RaftServer.Division division) {
        this.division = division;
    }

    /** Moves the lower bound to {@code target}. It rises only without a leader, because that resets the connections. */
    void adjustTimeout(Duration target) {
        long currentMillis = division.properties().minRpcTimeoutMs();
        long targetMillis = target.toMillis();
        boolean isRising = targetMillis > currentMillis && division.getInfo().getLeaderId() == null;
        long newMillis = isRising ? targetMillis : Math.min(currentMillis, targetMillis);
        // Ratis reads the bounds without a lock and fails if they cross, so the upper one falls only at the next call.
        setBound("rpcTimeoutMax", 2 * Math.max(currentMillis, newMillis));
        setBound("rpcTimeoutMin", newMillis);
        if (newMillis != currentMillis) {
            LOGGER.info("{} sets its election timeout to {} ms", division.getId(), newMillis);
            RatisSettings.configureElections(division.getRaftServer().getProperties(), newMillis);
        }
        if (isRising) {
            GatedRpc.fromDivision(division).replaceSender();
        }
    }

    private void setBound(String fieldName, long milliseconds) {
        try {
            Field field = division.properties().getClass().getDeclaredField(fieldName);
            field.setAccessible(true);
            field.set(division.properties(), RatisSettings.toDuration(milliseconds));
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("this version of Ratis has no writable field " + fieldName, exception);
        }
    }
}
