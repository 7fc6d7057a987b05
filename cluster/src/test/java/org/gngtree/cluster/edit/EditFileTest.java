package org.gngtree.cluster.edit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.gngtree.cluster.catalog.Chunk;
import org.junit.jupiter.api.Test;

/** Compares the id sets of edit files, and the live rows that follow from them, with plain sets. */
class EditFileTest {
    private static final long EPOCH_START = 100_000_000_000L;

    @Test
    void idsSurviveEncodingAndUnionAcrossSegments() {
        Random random = new Random(1);
        long[] scatteredIds =
                random.longs(5000, (1L << 32) - 100_000, (1L << 32) + 100_000).toArray();
        long[] runIds = LongStream.concat(
                        LongStream.range(0, 70_000), LongStream.range(EPOCH_START, EPOCH_START + 2900))
                .toArray();
        NavigableSet<Long> expected = new TreeSet<>();
        LongStream.concat(Arrays.stream(scatteredIds), Arrays.stream(runIds)).forEach(expected::add);

        IdSet ids = EditFile.uniteDeletedIds(
                encodeDeletion(IdSet.uniteSets(List.of(IdSet.fromIds(scatteredIds), IdSet.fromIds(runIds))))
                        .decodeSections());

        assertThat(ids.countIds()).isEqualTo(expected.size());
        for (long center : new long[] {0, 70_000, 1L << 31, 1L << 32, EPOCH_START + 2900}) {
            assertThat(Arrays.stream(ids.listIds(center - 3000, center + 3000)).boxed())
                    .containsExactlyElementsOf(expected.subSet(center - 3000, true, center + 3000, true));
            LongStream.range(center - 3000, center + 3000)
                    .forEach(id -> assertThat(ids.containsId(id)).isEqualTo(expected.contains(id)));
        }
    }

    @Test
    void damagedFileIsRefused() {
        EditFile file = encodeDeletion(IdSet.fromIds(1, 5));
        file.contents()[file.contents().length - 6] ^= 1;

        assertThatThrownBy(file::decodeSections).hasMessageContaining("checksum");
    }

    @Test
    void liveRowsOmitRemovedFilesAndDeletedIds() {
        List<Chunk> chunks =
                List.of(new Chunk("a", 2, 2, null), new Chunk("b", 4, 2, null), new Chunk("c", 8, 2, null));

        assertThat(LongStream.range(0, 12).filter(new LiveRows(chunks, IdSet.fromIds(4, 9))::containsId))
                .containsExactly(2L, 3L, 5L, 8L);
    }

    /** The file of the second correction was rewritten after rows 2 and 4 were folded, and that of the first was not. */
    @Test
    void correctionIsNotPendingForARowThatHasALaterOneFolded() {
        List<EditSection> sections = List.of(
                createCorrection(IdSet.fromIds(1, 2, 3, EPOCH_START), IdSet.fromIds(1, 2, 3, EPOCH_START)),
                createCorrection(IdSet.fromIds(2, 3, 4), IdSet.fromIds(3)),
                new EditSection(7, 0, IdSet.fromIds(1), null));

        assertThat(EditSection.listPendingCorrections(sections))
                .map(correction -> correction.pendingIds().listIds(0, EPOCH_START))
                .containsExactly(new long[] {1, 3, EPOCH_START}, new long[] {3});
    }

    private static EditSection createCorrection(IdSet ids, IdSet pendingIds) {
        return new EditSection(7, 0, ids, new EditSection.Correction(pendingIds, new TreeMap<>()));
    }

    private static EditFile encodeDeletion(IdSet ids) {
        return EditFile.encodeSections(7, "0", List.of(new EditSection(7, 0, ids, null)));
    }
}
