package org.gngtree.client;

import java.io.ByteArrayInputStream;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import org.jspecify.annotations.Nullable;

/** Supplies the body of one attempt to the HTTP client, and tracks how much of a large one has been sent. */
final class BodyTransfer {
    /** {@code ofByteArray} copies the whole body before it sends any of it, so a larger body is streamed instead. */
    private static final int MAX_COPIED_BYTES = 64 << 10;

    /**
     * The HTTP client encrypts and writes each read separately. Its default of 16 KiB is slightly more than the JDK puts into a TLS record, which would add a record, a system call and a packet for the remainder.
     */
    private static final int MAX_READ_BYTES = (16 << 10) - 128;

    private final ApiCall.@Nullable Body body;
    private volatile @Nullable ByteArrayInputStream stream;
    private int observedByteCount;

    BodyTransfer(ApiCall.@Nullable Body body) {
        this.body = body;
    }

    BodyPublisher createPublisher() {
        ApiCall.Body content = body;
        if (content == null) {
            return BodyPublishers.noBody();
        }
        if (content.length() <= MAX_COPIED_BYTES) {
            return BodyPublishers.ofByteArray(content.bytes(), 0, content.length());
        }
        return BodyPublishers.fromPublisher(BodyPublishers.ofInputStream(() -> openStream(content)), content.length());
    }

    /** Returns whether the connection has taken more of a streamed body since the previous call. For one thread only. */
    boolean pollProgress() {
        ByteArrayInputStream currentStream = stream;
        if (body == null || currentStream == null) {
            return false;
        }
        int previousByteCount = observedByteCount;
        observedByteCount = body.length() - currentStream.available();
        return observedByteCount > previousByteCount;
    }

    private ByteArrayInputStream openStream(ApiCall.Body content) {
        ByteArrayInputStream newStream = new ByteArrayInputStream(content.bytes(), 0, content.length()) {
            @Override
            public synchronized int read(byte[] destination, int offset, int length) {
                return super.read(destination, offset, Math.min(length, MAX_READ_BYTES));
            }
        };
        stream = newStream;
        return newStream;
    }
}
