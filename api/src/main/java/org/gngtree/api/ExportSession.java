package org.gngtree.api;

import java.util.List;

/**
 * An open export of the rows at {@code revision}.
 *
 * @param partNames the file name of each part, by index
 */
public record ExportSession(long id, long revision, long rowCount, List<String> partNames) {}
