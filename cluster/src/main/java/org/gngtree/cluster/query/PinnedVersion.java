package org.gngtree.cluster.query;

import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Version;

/** A version, with the catalog in which it was found. */
record PinnedVersion(Catalog catalog, Version version) {}
