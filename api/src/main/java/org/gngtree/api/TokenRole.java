package org.gngtree.api;

/** What a token permits. Each role includes the previous ones. */
public enum TokenRole {
    QUERY,
    IMPORT,
    ADMIN
}
