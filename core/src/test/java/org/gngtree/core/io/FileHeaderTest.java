package org.gngtree.core.io;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.gngtree.core.data.CorruptDataException;
import org.junit.jupiter.api.Test;

class FileHeaderTest {
    private static final FileHeader EXPECTED = new FileHeader("shard", 2, "a");

    @Test
    void distinguishesAnotherVersionFromAnotherFile() {
        assertRefused(new FileHeader("shard", 3, "a"), UnsupportedFormatException.class, "too new");
        assertRefused(new FileHeader("shard", 1, "a"), UnsupportedFormatException.class, "too old");
        assertRefused(new FileHeader("chunk", 2, "a"), CorruptDataException.class, "format 'chunk', expected 'shard'");
        assertRefused(new FileHeader("shard", 2, "b"), CorruptDataException.class, "instance id 'b', expected 'a'");
    }

    private static void assertRefused(
            FileHeader actual, Class<? extends IOException> expectedType, String expectedFragment) {
        assertThatThrownBy(() -> EXPECTED.checkFile(new ArrayByteSource(actual.toBytes())))
                .isInstanceOf(expectedType)
                .hasMessageContaining(expectedFragment);
    }
}
