package org.gngtree.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.system.SystemScheduler;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node calls its own address. */
class RpcTest {
    private static final String ADDRESS = "node:1";
    private static final RpcMethod<Integer, ByteBuffer> READ =
            RpcMethod.defineBulk("read", RpcMethod.Purpose.REPLICATION, Integer.class);

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    private final Rpc rpc = new Rpc(ADDRESS, new LoopbackTransport(), new Tasks(scheduler), 1L << 30);

    @BeforeEach
    void startListening() {
        rpc.startListening("node", CompletableFuture.completedFuture(true));
    }

    @Test
    void localCallsCountNoTrafficWhetherTheySucceedOrFail() {
        rpc.registerHandler(READ, size -> {
            if (size < 0) {
                throw new ApiException(ErrorCode.INVALID_REQUEST, "size is negative");
            }
            return Codec.allocateBulk(size);
        });

        assertThat(rpc.callAddress(ADDRESS, READ, 100).remaining()).isEqualTo(100);
        assertThatThrownBy(() -> rpc.callAddress(ADDRESS, READ, -1)).hasMessage("size is negative");

        assertThat(rpc.getTrafficMeter().getSentBytes()).isZero();
        assertThat(rpc.getTrafficMeter().getReceivedBytes()).isZero();
    }

    @Test
    void unknownMethodIsAnErrorReplyOfAReachableNode() {
        assertThatThrownBy(() -> rpc.callAddress(ADDRESS, READ, 1))
                .hasMessageContaining("does not serve method read")
                .isInstanceOfSatisfying(
                        ApiException.class,
                        error -> assertThat(Rpc.isUnreachable(error)).isFalse());
    }
}
