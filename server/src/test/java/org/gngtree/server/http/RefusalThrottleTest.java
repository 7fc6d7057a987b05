package org.gngtree.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.server.http.ApiFixture.assertProblem;
import static org.gngtree.server.http.RefusalThrottle.REFUSAL_INTERVAL;
import static org.gngtree.server.http.RefusalThrottle.SAVING_PERIOD;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.server.config.NodeAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RefusalThrottleTest {
    private static final int SAVED_REFUSAL_COUNT = (int) SAVING_PERIOD.dividedBy(REFUSAL_INTERVAL);

    private final RefusalThrottle throttle = new RefusalThrottle(0);

    @Test
    void refusalsWithinTheRatePauseNoConnection() {
        for (int index = 0; index < 10 * SAVED_REFUSAL_COUNT; index++) {
            assertThat(throttle.reservePause(index * REFUSAL_INTERVAL.toNanos()))
                    .isZero();
        }
    }

    @Test
    void pausesGrowUpToRetryAfterAndEndWithTheOverload() {
        List<Duration> pauses = Stream.generate(() -> throttle.reservePause(0))
                .limit(10L * SAVED_REFUSAL_COUNT)
                .toList();

        assertThat(pauses).isSorted().endsWith(ProblemResponses.RETRY_AFTER);
        assertThat(pauses.indexOf(REFUSAL_INTERVAL)).isEqualTo(SAVED_REFUSAL_COUNT);
        assertThat(throttle.reservePause(
                        ProblemResponses.RETRY_AFTER.multipliedBy(2).toNanos()))
                .isZero();
    }

    /** The bound is a minimum, so a slow machine cannot fail it. Pipelining stands for a client that repeats without any delay. */
    @Test
    void clientThatRepeatsAtOnceIsRefusedAtTheLimitedRate() throws Exception {
        int requestCount = 3 * SAVED_REFUSAL_COUNT;
        String request = "POST /v1/datasets/d/query HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n";
        String requests = (request + "\r\n").repeat(requestCount) + request + "Connection: close\r\n\r\n";
        try (var fixture = new ApiFixture(null, ApiFixture.DEFAULT_LIMITS);
                var socket = new Socket(NodeAddress.LOOPBACK_HOST, fixture.getPort())) {
            fixture.onCall = _ -> {
                throw new ApiException(ErrorCode.OVERLOADED, "injected refusal");
            };
            // The first request loads classes, which must not count as a pause.
            assertProblem(fixture.sendRequest("POST /v1/datasets/d/query", ""), ErrorCode.OVERLOADED, "injected");
            long startNanoTime = System.nanoTime();

            socket.getOutputStream().write(requests.getBytes(StandardCharsets.US_ASCII));
            var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));

            assertThat(input.lines().filter(line -> line.contains("HTTP/1.1 503")))
                    .hasSize(requestCount + 1);
            assertThat(Duration.ofNanos(System.nanoTime() - startNanoTime))
                    .isGreaterThanOrEqualTo(REFUSAL_INTERVAL.multipliedBy(requestCount - SAVED_REFUSAL_COUNT));
        }
    }
}
