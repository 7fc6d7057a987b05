package org.gngtree.api;

import java.util.List;

/**
 * The import of a restore.
 *
 * @param partNames the file name of each part, by index
 */
public record RestoreSession(long id, List<String> partNames) {}
