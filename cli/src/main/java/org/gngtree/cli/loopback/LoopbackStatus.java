package org.gngtree.cli.loopback;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.gngtree.api.NodeRole;
import org.jspecify.annotations.Nullable;

/** The result of {@code cluster start}, {@code cluster status} and {@code cluster stop}. */
public record LoopbackStatus(List<String> endpoints, List<Node> nodes) {

    /** One node. {@code pid} is null if it is down or its process is unknown, and {@code release} if it does not answer or predates 0.3.0. */
    public record Node(
            String name,
            NodeRole role,
            String zone,
            State state,
            boolean leader,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            Long pid,

            String endpoint,
            String dataDirectory,
            String logFile,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            String release) {}

    /** What the process table and a request to the node show. */
    public enum State {
        /** No process runs the node. */
        DOWN,
        /** The process does not answer: it is paused, overloaded or not listening yet. */
        UNRESPONSIVE,
        /** The node answers, but has not caught up with the cluster. */
        JOINING,
        READY
    }
}
