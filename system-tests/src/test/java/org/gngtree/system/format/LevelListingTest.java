package org.gngtree.system.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class LevelListingTest {
    private static final LevelListing RELEASED = createListing(1, "field A.b int", "encoder C 1");

    @Test
    void findsMessagesCommandsAndEncodersWithoutARegistry() throws Exception {
        List<String> prefixes = List.of(
                "method leader.sync ",
                "field Heartbeat.node String",
                "record EditCommands.CommitEdit",
                "field Catalog.featureLevel Integer",
                "constant RowFileFormat.WITH_IDS",
                "constant ErrorCode.UNAVAILABLE",
                "field PeerMessage.minTerm long",
                "field ClusterConfiguration.clusterId UUID",
                "encoder SearchCodecs ",
                "encoder IdSet ");

        LevelListing listing = LevelListing.listProgram(1, List.of());

        assertThat(prefixes).allMatch(prefix -> listing.lines().stream().anyMatch(line -> line.startsWith(prefix)));
    }

    @Test
    void releasedLevelAllowsNoChange() {
        assertThat(RELEASED.listViolations(RELEASED)).isEmpty();
        assertThat(createListing(1, "field A.b int", "field A.c int", "encoder C 2")
                        .listViolations(RELEASED))
                .containsExactly("- encoder C 1", "+ encoder C 2", "+ field A.c int");
    }

    @Test
    void raisedLevelAllowsNoRemovalOfAField() {
        assertThat(createListing(2, "field A.b int", "field A.c int", "encoder C 2")
                        .listViolations(RELEASED))
                .isEmpty();
        assertThat(createListing(2, "field A.b long", "encoder C 1").listViolations(RELEASED))
                .containsExactly("- field A.b int");
    }

    @Test
    void encoderDescriptionHasTheOrderOfTheValuesButNoOtherMethod() throws IOException {
        assertThat(EncoderListing.describeEncoders(Original.class))
                .isEqualTo(EncoderListing.describeEncoders(Extended.class))
                .isNotEqualTo(EncoderListing.describeEncoders(Swapped.class));
    }

    private static LevelListing createListing(int level, String... lines) {
        return new LevelListing(level, new TreeSet<>(List.of(lines)));
    }

    interface Original {
        static void writePair(ByteBuffer buffer, int first, int second) {
            buffer.putInt(first).putInt(second);
        }
    }

    interface Extended {
        static int countValues() {
            return 2;
        }

        static void writeValues(ByteBuffer output, int left, int right) {
            output.putInt(left).putInt(right);
        }
    }

    interface Swapped {
        static void writePair(ByteBuffer buffer, int first, int second) {
            buffer.putInt(second).putInt(first);
        }
    }
}
