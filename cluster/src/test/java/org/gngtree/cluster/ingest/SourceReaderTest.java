package org.gngtree.cluster.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.LoadRequest;
import org.gngtree.formats.storage.AllowedSources;
import org.gngtree.formats.storage.S3Access;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Input that fails on every attempt gets an error that is not retryable. */
class SourceReaderTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"'region\r', key-id", "region, 'key-id\n'", "region, key-id-λ"})
    void refusesSettingsThatNoHeaderCanCarryWithoutQuotingThem(String region, String keyId) {
        var settings = new LoadRequest.S3Settings("http://127.0.0.1:1", region, keyId, "secret");

        assertThatThrownBy(() -> SourceReader.convertSettings(settings))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST)
                .hasMessageContaining("printable ASCII")
                .hasMessageNotContaining("key-id");
    }

    @Test
    void refusesLocationsThatCannotNameAFile() throws IOException {
        Files.createSymbolicLink(directory.resolve("loop"), Path.of("loop"));
        Files.createFile(directory.resolve("file"));
        Files.createDirectory(directory.resolve("child"));
        for (String name : new String[] {"", "child", "\0", "loop", "x".repeat(300), "file/child"}) {
            assertRefusal(directory.toString(), directory + "/" + name, null, ErrorCode.INVALID_REQUEST);
        }
        assertRefusal("", "s3://bucket/rows.fbin", null, ErrorCode.INVALID_REQUEST);
    }

    @ParameterizedTest
    @CsvSource({"404, NOT_FOUND", "403, FORBIDDEN", "301, INVALID_REQUEST"})
    void translatesTheStatusOfAnEndpoint(int status, ErrorCode expectedCode) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", exchange -> {
                    exchange.sendResponseHeaders(status, -1);
                    exchange.close();
                });
        server.start();
        try {
            String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
            S3Access access =
                    SourceReader.convertSettings(new LoadRequest.S3Settings(endpoint, "region", "id", "secret"));

            assertRefusal(endpoint, "s3://bucket/rows.fbin", access, expectedCode);
        } finally {
            server.stop(0);
        }
    }

    private static void assertRefusal(
            String sources, String location, @Nullable S3Access access, ErrorCode expectedCode) {
        assertThatThrownBy(() -> AllowedSources.parseList(sources).describeFile(location, access))
                .isInstanceOfSatisfying(
                        IOException.class,
                        error -> assertThat(SourceReader.translateFailure("worker-0", error)
                                        .getCode())
                                .as(error.toString())
                                .isEqualTo(expectedCode));
    }
}
