package org.gngtree.benchmarks;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.gngtree.api.ApiJson;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.Filter;
import org.gngtree.api.GroupBy;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.client.DatasetImport;
import org.gngtree.client.GngTreeClient;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.kernel.Hashes;
import org.gngtree.formats.VectorFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "filters",
        description =
                "Times imports and builds of the datasets plain, labelled and attributed, and filtered prints on the last."
                        + " Prints one JSON object per measurement.")
final class FiltersCommand implements Callable<Integer> {

    private static final List<AttributeDefinition> ATTRIBUTES = List.of(
            new AttributeDefinition("person", AttributeDefinition.Type.STRING),
            new AttributeDefinition("finger", AttributeDefinition.Type.INTEGER),
            new AttributeDefinition("enrolled", AttributeDefinition.Type.DATE),
            new AttributeDefinition("site", AttributeDefinition.Type.STRING));
    private static final int PERSON_COUNT = 1_000_000;
    private static final int FINGER_COUNT = 10;
    private static final int SITE_COUNT = 100;
    private static final int DAY_COUNT = 10_000;
    private static final int PRINT_VECTOR_COUNT = 2900;
    private static final int CHECKED_VECTOR_COUNT = 8;
    private static final int BLOCK_ROW_COUNT = 32_000;

    @Parameters(arity = "1..*", description = "The steps, in order: ${COMPLETION-CANDIDATES}.")
    private List<Step> steps = List.of();

    @Option(names = "--rows", required = true, description = "A vector file with the rows.")
    private Path rowFile = Path.of("");

    @Option(names = "--probes", required = true, description = "A vector file with 2,900 probes per round.")
    private Path probeFile = Path.of("");

    @Option(names = "--dataset", split = ",", description = "The datasets to import and build.")
    private List<String> datasets = List.of("plain", "labelled", "attributed");

    @Option(names = "--pid", split = ",", description = "The local nodes whose processor time is reported.")
    private List<Long> processIds = List.of();

    @Option(names = "--rounds", description = "The repetitions of each measurement, which alternate.")
    private int roundCount = 4;

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        try (GngTreeClient client = connection.createControlClient()) {
            for (Step step : steps) {
                switch (step) {
                    case IMPORT -> measureImports(client, readBlocks(rowFile, BLOCK_ROW_COUNT));
                    case BUILD -> measureBuilds(client);
                    case SEARCH -> measureSearches(client, readBlocks(probeFile, PRINT_VECTOR_COUNT));
                }
            }
        }
        return 0;
    }

    private void measureImports(GngTreeClient client, List<RowBlock> blocks) {
        List<Map<String, List<@Nullable Object>>> values = blocks.parallelStream()
                .map(block -> createAttributes(block, blocks.getFirst()))
                .toList();
        int dimension = blocks.getFirst().getDimension();
        long rowCount = blocks.stream().mapToLong(RowBlock::getRowCount).sum();
        for (int round = 0; round < roundCount; round++) {
            for (String dataset : datasets) {
                if (round > 0) {
                    client.deleteDataset(dataset, null);
                }
                boolean hasAttributes = dataset.equals("attributed");
                ImportRequest request = new ImportRequest(dimension, rowCount)
                        .withSchema(new DatasetSchema(
                                dimension, List.of(), null, hasAttributes ? ATTRIBUTES : List.of(), false));
                measureAction(Step.IMPORT, dataset, () -> {
                    try (DatasetImport rows = DatasetImport.begin(client, dataset, request)) {
                        for (int index = 0; index < blocks.size(); index++) {
                            RowBlock block = blocks.get(index);
                            List<String> labels = dataset.equals("labelled")
                                    ? Objects.requireNonNull(values.get(index).get("person")).stream()
                                            .map(String::valueOf)
                                            .toList()
                                    : null;
                            rows.addRows(
                                    block.getValues(),
                                    block.getRowCount(),
                                    new ChunkColumns(labels, hasAttributes ? values.get(index) : null));
                        }
                        rows.commitRows();
                    }
                });
                client.setRetention(dataset, 1, null);
            }
        }
    }

    /** Each round has a new seed, and so another tree. */
    private void measureBuilds(GngTreeClient client) {
        for (int round = 0; round < roundCount; round++) {
            BuildRequest request = new BuildRequest(round + 1L, null, null);
            for (String dataset : datasets) {
                measureAction(Step.BUILD, dataset, () -> {
                    long buildId = client.submitBuild(dataset, request, null).id();
                    for (BuildState state; (state = client.getBuild(buildId).state()) != BuildState.COMMITTED; ) {
                        if (state == BuildState.FAILED || state == BuildState.CANCELLED) {
                            throw new IllegalStateException("build " + buildId + " is " + state);
                        }
                        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
                    }
                });
            }
        }
    }

    /** Each round has other probes and other operands, so it pays for evaluating its filters. */
    private void measureSearches(GngTreeClient client, List<RowBlock> prints) {
        for (int round = 0; round < roundCount; round++) {
            RowBlock print = prints.get(round % prints.size());
            float[][] vectors = IntStream.range(0, print.getRowCount())
                    .mapToObj(row -> Arrays.copyOfRange(
                            print.getValues(), row * print.getDimension(), (row + 1) * print.getDimension()))
                    .toArray(float[][]::new);
            Map<String, Filter> filters = createFilters(round);
            filters.forEach((name, filter) -> measureAction(
                    Step.SEARCH,
                    name,
                    () -> client.findCandidates(
                            "attributed",
                            CandidatesRequest.createBuilder(vectors, GroupBy.fromColumn("person"))
                                    .setFilter(filter)
                                    .build())));
            filters.values().forEach(filter -> checkAnswers(client, vectors, filter));
        }
    }

    private static void checkAnswers(GngTreeClient client, float[][] vectors, Filter filter) {
        QueryBatchRequest batch = QueryBatchRequest.create(Arrays.stream(vectors)
                        .limit(CHECKED_VECTOR_COUNT)
                        .map(vector -> QueryRequest.createKnn(vector, 10))
                        .toList())
                .withFilter(filter);
        if (!Arrays.deepEquals(
                client.runQueryBatch("attributed", batch).stream()
                        .map(answer -> answer.ids())
                        .toArray(),
                client.runScanBatch("attributed", batch).stream()
                        .map(answer -> answer.ids())
                        .toArray())) {
            throw new IllegalStateException("the answers with the filter " + filter + " differ from those of a scan");
        }
    }

    private static Map<String, Filter> createFilters(int round) {
        Map<String, Filter> filters = new LinkedHashMap<>();
        filters.put("none", Filter.fromJson("{}"));
        filters.put(
                "all but one person", Filter.fromMap(Map.of("person", Map.of("not_in", List.of(formatPerson(round))))));
        for (int permille : new int[] {900, 700, 500, 300, 10, 1}) {
            Map<String, Object> range = Map.of(
                    "gte",
                    LocalDate.ofEpochDay(round),
                    "lt",
                    LocalDate.ofEpochDay(round + DAY_COUNT * (long) permille / 1000));
            filters.put(permille / 10.0 + "% by date", Filter.fromMap(Map.of("enrolled", range)));
        }
        filters.put("10% by finger", Filter.createEqual("finger", round % FINGER_COUNT));
        filters.put("one person", Filter.createEqual("person", formatPerson(round)));
        for (int siteCount : new int[] {50, 10, 1}) {
            List<String> sites = IntStream.range(round * siteCount, (round + 1) * siteCount)
                    .mapToObj(site -> "s" + site % SITE_COUNT)
                    .toList();
            filters.put(siteCount + " of 100 sites", Filter.createIn("site", sites));
        }
        return filters;
    }

    /** A row's site is the nearest of some rows of {@code sample}. The other attributes are independent of its vector. */
    private static Map<String, List<@Nullable Object>> createAttributes(RowBlock block, RowBlock sample) {
        Function<IntFunction<Object>, List<@Nullable Object>> listValues = generator -> new ArrayList<>(
                IntStream.range(0, block.getRowCount()).mapToObj(generator).toList());
        return Map.of(
                "person", listValues.apply(row -> formatPerson((int) (block.getId(row) * 7919 % PERSON_COUNT))),
                "finger", listValues.apply(row -> Math.floorMod(Hashes.combine(1, block.getId(row)), FINGER_COUNT)),
                "enrolled",
                        listValues.apply(row ->
                                LocalDate.ofEpochDay(Math.floorMod(Hashes.combine(2, block.getId(row)), DAY_COUNT))),
                "site", listValues.apply(row -> "s" + findNearestSite(block, row, sample)));
    }

    private static int findNearestSite(RowBlock block, int row, RowBlock sample) {
        int dimension = block.getDimension();
        int nearestSite = 0;
        float minDistance = Float.POSITIVE_INFINITY;
        for (int site = 0; site < SITE_COUNT; site++) {
            int offset = site * sample.getRowCount() / SITE_COUNT * dimension;
            float distance = 0;
            for (int axis = 0; axis < dimension; axis++) {
                float difference = block.getValues()[row * dimension + axis] - sample.getValues()[offset + axis];
                distance += difference * difference;
            }
            if (distance < minDistance) {
                minDistance = distance;
                nearestSite = site;
            }
        }
        return nearestSite;
    }

    /** Returns 12 bytes. */
    private static String formatPerson(int number) {
        return "case-" + (PERSON_COUNT + number);
    }

    private void measureAction(Step step, String name, Runnable action) {
        double startCpuSeconds = sumCpuSeconds();
        long startNanos = System.nanoTime();
        action.run();
        System.out.println(ApiJson.MAPPER.writeValueAsString(new Measurement(
                step, name, (System.nanoTime() - startNanos) / 1e9, sumCpuSeconds() - startCpuSeconds)));
    }

    private double sumCpuSeconds() {
        return processIds.stream()
                .map(id -> ProcessHandle.of(id)
                        .orElseThrow()
                        .info()
                        .totalCpuDuration()
                        .orElseThrow())
                .mapToDouble(duration -> duration.toNanos() / 1e9)
                .sum();
    }

    private static List<RowBlock> readBlocks(Path file, int blockRowCount) throws IOException {
        List<RowBlock> blocks = new ArrayList<>();
        VectorFiles.open(List.of(file)).readBlocks(blockRowCount, blocks::add);
        return blocks;
    }

    private enum Step {
        IMPORT,
        BUILD,
        SEARCH
    }

    private record Measurement(Step step, String name, double seconds, double nodeCpuSeconds) {}
}
