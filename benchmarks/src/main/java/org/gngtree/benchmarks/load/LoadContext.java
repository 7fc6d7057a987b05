package org.gngtree.benchmarks.load;

import java.util.List;
import org.gngtree.api.ClusterApi;

/**
 * A load and its target.
 *
 * @param clients one connection for each of the profile's clients
 */
public record LoadContext(LoadProfile profile, List<ClusterApi> clients, String dataset, ProbeSource probeSource) {}
