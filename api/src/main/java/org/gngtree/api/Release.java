package org.gngtree.api;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** The release of this program. The build copies its number from the root POM into a resource. */
public final class Release {
    public static final String NUMBER = readNumber();

    private Release() {}

    private static String readNumber() {
        try (InputStream input = Objects.requireNonNull(Release.class.getResourceAsStream("release.txt"))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8).strip();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
