package org.gngtree.api;

/** An RFC 9457 problem details object. {@code code} is an {@link ErrorCode} in snake_case. */
public record Problem(String type, String title, int status, String detail, String code) {}
