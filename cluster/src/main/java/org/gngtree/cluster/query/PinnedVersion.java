package org.gngtree.cluster.query;

import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Version;

/** A version, with the catalog in which it was found and the generation of its dataset. */
public record PinnedVersion(Catalog catalog, Version version, long generation) {}
