package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.Filter;
import org.gngtree.api.QueryRequest;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.tree.SubtreeBuilder;
import org.gngtree.simulation.check.ReferenceScan;
import org.jspecify.annotations.Nullable;

/** The rows of a dataset at each revision, derived from what its clients sent and were told. Row {@code id} has the index {@code id}. */
final class DeletionModel {
    static final int DIMENSION = 4;

    private final List<Row> rows = new ArrayList<>();
    private final Map<Long, Long> deletionRevisions = new HashMap<>();
    private final Map<Long, Long> removalRevisions = new HashMap<>();

    /** The corrected persons and labels, by id and revision. */
    private final Map<Long, NavigableMap<Long, Values>> corrections = new HashMap<>();

    /** Gives {@code ids} the person {@code person}, and the label {@code label} unless that is null. */
    void recordUpdate(long[] ids, long revision, String person, @Nullable String label) {
        for (long id : ids) {
            Values values = new Values(person, label == null ? getValues(id, revision).label : label);
            corrections.computeIfAbsent(id, _ -> new TreeMap<>()).put(revision, values);
        }
    }

    Values getValues(long id, long revision) {
        Map.Entry<Long, Values> corrected =
                corrections.getOrDefault(id, Collections.emptyNavigableMap()).floorEntry(revision);
        return corrected == null ? new Values(getRow(id).person, createLabel(id)) : corrected.getValue();
    }

    static String createLabel(long id) {
        return "<row " + id + ">";
    }

    void addRow(float[] vector, String person, long fileId, long revision) {
        rows.add(new Row(vector, person, fileId, revision));
    }

    /** Deletes the rows of {@code person} below {@code endId}. */
    void recordDeletion(String person, long revision, long endId) {
        Arrays.stream(listPersonIds(person))
                .filter(id -> id < endId)
                .forEach(id -> deletionRevisions.merge(id, revision, Math::min));
    }

    void recordRemoval(long fileId, long revision) {
        removalRevisions.put(fileId, revision);
    }

    int countRows() {
        return rows.size();
    }

    Row getRow(long id) {
        return rows.get((int) id);
    }

    long[] listPersonIds(String person) {
        return LongStream.range(0, rows.size())
                .filter(id -> getValues(id, Long.MAX_VALUE).person.equals(person))
                .toArray();
    }

    boolean isDeleted(long id, long revision) {
        return deletionRevisions.getOrDefault(id, Long.MAX_VALUE) <= revision;
    }

    boolean isRemoved(long id, long revision) {
        return removalRevisions.getOrDefault(getRow(id).fileId, Long.MAX_VALUE) <= revision;
    }

    /** Returns the rows of a build of {@code buildRevision} that remain at {@code revision}. */
    long[] listIds(long buildRevision, long revision) {
        return LongStream.range(0, rows.size())
                .filter(id -> getRow(id).revision <= buildRevision
                        && !isRemoved(id, buildRevision)
                        && !isDeleted(id, revision))
                .toArray();
    }

    /** Returns the rows that an answer from a build of {@code buildRevision} covers, which is 0 without a version. */
    private long[] listSearchedIds(QueryRequest request, long buildRevision, long revision) {
        long[] currentIds = Boolean.TRUE.equals(request.includeUnindexed()) ? listIds(revision, revision) : new long[0];
        return LongStream.concat(Arrays.stream(listIds(buildRevision, revision)), Arrays.stream(currentIds))
                .distinct()
                .toArray();
    }

    private float[] listValues() {
        float[] values = new float[rows.size() * DIMENSION];
        IntStream.range(0, rows.size())
                .forEach(id -> System.arraycopy(getRow(id).vector, 0, values, id * DIMENSION, DIMENSION));
        return values;
    }

    void checkAnswer(QueryRequest request, Answer answer, BuildStatus build) {
        checkAnswer(request, answer, answer.version() == 0 ? 0 : build.revision(), answer.revision());
    }

    void checkAnswer(QueryRequest request, Answer answer, long buildRevision, long revision) {
        long[] expectedIds = ReferenceScan.scanRows(
                        listValues(),
                        DIMENSION,
                        Arrays.stream(listSearchedIds(request, buildRevision, revision))
                                .filter(id -> passesFilter(request.filter(), getValues(id, revision)))
                                .toArray(),
                        request)
                .stream()
                .mapToLong(ReferenceScan.Hit::id)
                .toArray();

        assertThat(answer.ids())
                .as("version %d at revision %d", answer.version(), answer.revision())
                .isEqualTo(expectedIds);
        assertThat(Objects.requireNonNullElse(answer.labels(), List.of()))
                .isEqualTo(Arrays.stream(expectedIds)
                        .mapToObj(id -> getValues(id, revision).label)
                        .toList());
        if (request.attributes() != null && expectedIds.length > 0) {
            assertThat(answer.attributes().get("person"))
                    .isEqualTo(Arrays.stream(expectedIds)
                            .mapToObj(id -> getValues(id, revision).person)
                            .toList());
        }
    }

    /** {@code filter} is null, or lists persons. */
    private static boolean passesFilter(@Nullable Filter filter, Values values) {
        return filter == null
                || filter.json()
                        .at("/person/in")
                        .valueStream()
                        .anyMatch(person -> person.asString().equals(values.person));
    }

    /** Compares {@code build} with a single-process build of the remaining rows with their ids. */
    void checkDigest(BuildStatus build) {
        checkDigest(build, build.revision());
    }

    void checkDigest(BuildStatus build, long revision) {
        long[] ids = listIds(revision, revision);
        assertThat(build.rowCount()).isEqualTo(ids.length);
        if (ids.length > 0) {
            TreeParameters parameters = new TreeParameters(build.seed(), build.leafSize());
            RowBlock block = new RowBlock(DIMENSION, ids.length);
            Arrays.stream(ids).forEach(id -> block.addRow(id, getRow(id).vector, 0));
            NodeSpec root = NodeSpec.createRoot(parameters, ids.length, ids[0], ids[ids.length - 1]);
            assertThat(build.treeDigest())
                    .isEqualTo(HexFormat.of()
                            .formatHex(SubtreeBuilder.build(parameters, root, block)
                                    .root()
                                    .hash()));
        }
    }

    record Row(float[] vector, String person, long fileId, long revision) {}

    record Values(String person, String label) {}
}
