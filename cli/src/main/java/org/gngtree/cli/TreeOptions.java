package org.gngtree.cli;

import org.gngtree.api.BuildRequest;
import picocli.CommandLine.Option;

/** The options on which the tree depends. */
final class TreeOptions {
    @Option(names = "--seed", paramLabel = "S", description = "Selects the tree. Default: ${DEFAULT-VALUE}.")
    long seed = BuildRequest.DEFAULT_SEED;

    @Option(
            names = "--leaf-size",
            paramLabel = "L",
            description = "The most rows in a leaf. Default: ${DEFAULT-VALUE}.")
    int leafSize = BuildRequest.DEFAULT_LEAF_SIZE;
}
