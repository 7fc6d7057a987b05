package org.gngtree.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.util.BufferUtil;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseStreamTest {
    /** What a client at the minimum rate reads within the allowed lag. It gets no credit before the end of a write. */
    private static final int MAX_WRITE_BYTES = 10 * (32 << 10);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 1 << 17, (1 << 17) + 1, 5_000_000})
    void clientAtTheMinimumRateFinishesEachWriteWithinTheAllowedLag(int byteCount) throws IOException {
        byte[] document = new byte[byteCount];
        new Random(1).nextBytes(document);
        var received = new ByteArrayOutputStream();
        List<Boolean> lastFlags = new ArrayList<>();
        Content.Sink sink = (isLast, buffer, callback) -> {
            assertThat(buffer.remaining()).isLessThan(MAX_WRITE_BYTES);
            received.writeBytes(BufferUtil.toArray(buffer));
            lastFlags.add(isLast);
            callback.succeeded();
        };
        var body = new ResponseStream(sink, new ClientPace(Duration.ofSeconds(10)));

        body.write(document);
        body.finishBody();

        assertThat(received.toByteArray()).isEqualTo(document);
        assertThat(lastFlags).containsOnlyOnce(true).endsWith(true);
    }
}
