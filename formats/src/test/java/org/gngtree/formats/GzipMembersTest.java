package org.gngtree.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A gzip file of several members, as cat and bgzip write it, is read completely or refused. */
@ParameterizedClass
@ValueSource(strings = {"a.csv.gz", "a.jsonl.gz"})
class GzipMembersTest {
    @Parameter
    String name;

    @TempDir
    Path directory;

    private Path file;
    private int secondMemberOffset;
    private byte[] bytes;

    static void appendMember(Path file, String row) throws IOException {
        try (OutputStream output = new GZIPOutputStream(
                Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND))) {
            output.write((file.toString().endsWith(".csv.gz") ? row + "\n" : "[" + row + "]\n").getBytes(UTF_8));
        }
    }

    @BeforeEach
    void writeMembers() throws IOException {
        file = directory.resolve(name);
        appendMember(file, "0.5,1.5");
        secondMemberOffset = (int) Files.size(file);
        appendMember(file, "2.5,3.5");
        bytes = Files.readAllBytes(file);
    }

    @Test
    void readsAllMembers() throws IOException {
        assertThat(SampleRows.readValues(file, SampleRows.INTEGER_OPTIONS)).containsExactly(0.5f, 1.5f, 2.5f, 3.5f);
    }

    @Test
    void refusesEveryTruncationOfTheSecondMember() throws IOException {
        for (int length = secondMemberOffset + 1; length < bytes.length; length++) {
            assertRefusal(Arrays.copyOf(bytes, length));
        }
    }

    @Test
    void refusesDamagedHeaderOfTheSecondMember() throws IOException {
        bytes[secondMemberOffset] = 0;

        assertRefusal(bytes);
    }

    private void assertRefusal(byte[] contents) throws IOException {
        Files.write(file, contents);
        assertThatThrownBy(() -> SampleRows.readValues(file, SampleRows.INTEGER_OPTIONS))
                .isInstanceOf(InvalidVectorFileException.class)
                .hasMessageContainingAll(name, "truncated, damaged");
    }
}
