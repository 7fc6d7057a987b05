package org.gngtree.cluster.catalog;

import org.gngtree.cluster.config.FeatureLevels;
import org.jspecify.annotations.Nullable;

/**
 * The state of a dataset when an export began. Its files are those that a build with the export's id would read, and no chunk is replaced
 * while it is open.
 *
 * @param featureLevel the level when it began, or null for level 1. All attempts to write a part must yield equal bytes.
 */
public record ExportPin(
        long revision,
        long nextRowId,
        long lastFileId,
        @SinceLevel(FeatureLevels.LEVEL_2) @Nullable Integer featureLevel) {}
