package org.gngtree.benchmarks;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.GroupBy;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.benchmarks.load.ProbeSource;
import org.gngtree.client.GngTreeClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "prints", description = "Measures whole prints, each of which is thousands of kNN queries.")
final class PrintsCommand implements Callable<Integer> {
    private static final Duration BUILD_POLL_INTERVAL = Duration.ofMillis(200);

    @Mixin
    private final ConnectionOptions connection = new ConnectionOptions();

    @Mixin
    private final DatasetOptions dataset = new DatasetOptions();

    @Option(names = "--prints", description = "The prints of each round, each from its own client.")
    private int printCount = 1;

    @Option(names = "--interval-seconds", description = "The time between the starts of two prints of a round.")
    private double intervalSeconds;

    @Option(names = "--rounds", description = "The measured rounds.")
    private int roundCount = 5;

    @Option(names = "--warm-up-rounds", description = "The rounds before those.")
    private int warmUpRoundCount = 3;

    @Option(
            names = "--during-build",
            description = "After the warm-up, wait for a build, and measure one round that lasts until its end.")
    private boolean duringBuild;

    @Option(
            names = "--build-timeout-seconds",
            description = "Time after which that round ends, even if the build has not.")
    private long buildTimeoutSeconds = 10_800;

    @Option(names = "--check-count", description = "The prints whose first probe is compared with a full scan.")
    private int checkCount = 64;

    @Option(names = "--first-probe", description = "The index of the first probe; separate runs can avoid sharing any.")
    private long nextProbe;

    @Option(names = "--probes", description = "The probes of a print. No two prints share one.")
    private int probeCount = 2900;

    @Option(names = "--k", description = "The neighbours of each probe.")
    private int k = 10;

    @Option(names = "--group-by", description = "Send candidates requests for this column, and check no answer.")
    private @Nullable String groupColumn;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterApi api = connection.createControlClient();
        ProbeSource probes = dataset.identifyRows(api, api.getDataset(dataset.getName()));
        List<String> endpoints = connection.selectQueryEndpoints(api);
        List<GngTreeClient> clients = new ArrayList<>();
        while (clients.size() < printCount) {
            clients.add(connection.createSpreadingClient(endpoints));
        }
        for (int round = 0; round < warmUpRoundCount; round++) {
            runRound(clients, probes);
        }
        List<Outcome> measured = new ArrayList<>();
        for (int round = 0; round < (duringBuild ? 1 : roundCount); round++) {
            List<Outcome> outcomes = duringBuild ? runDuringBuild(api, clients, probes) : runRound(clients, probes);
            measured.addAll(outcomes);
            System.out.println(ApiJson.MAPPER.writeValueAsString(RoundReport.summarizeOutcomes(outcomes)));
        }
        long wrongCount = countWrongAnswers(api, measured);
        if (wrongCount > 0) {
            System.err.println("error: " + wrongCount + " answers differ from a full scan");
        }
        return wrongCount == 0 && measured.stream().noneMatch(Outcome::failed) ? 0 : 1;
    }

    private List<Outcome> runRound(List<GngTreeClient> clients, ProbeSource probes) throws InterruptedException {
        List<float[][]> prints =
                Stream.generate(() -> generatePrint(probes)).limit(printCount).toList();
        List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
        for (float[][] print : prints) {
            outcomes.add(startPrintAndSleep(clients.get(outcomes.size()), print));
        }
        return outcomes.stream().map(CompletableFuture::join).toList();
    }

    private List<Outcome> runDuringBuild(ClusterApi api, List<GngTreeClient> clients, ProbeSource probes)
            throws InterruptedException {
        BenchmarkCommand.printProgress("waiting for a build");
        while (!hasUnfinishedBuild(api)) {
            Thread.sleep(BUILD_POLL_INTERVAL);
        }
        List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
        long endNanos =
                System.nanoTime() + Duration.ofSeconds(buildTimeoutSeconds).toNanos();
        do {
            outcomes.add(startPrintAndSleep(clients.get(outcomes.size() % printCount), generatePrint(probes)));
        } while (System.nanoTime() - endNanos < 0 && hasUnfinishedBuild(api));
        return outcomes.stream().map(CompletableFuture::join).toList();
    }

    private boolean hasUnfinishedBuild(ClusterApi api) {
        return api.listBuilds().stream()
                .anyMatch(build -> build.dataset().equals(dataset.getName())
                        && !build.state().isFinal());
    }

    private float[][] generatePrint(ProbeSource probes) {
        float[][] print = new float[probeCount][];
        Arrays.setAll(print, _ -> probes.generateProbe(nextProbe++, 1));
        return print;
    }

    private CompletableFuture<Outcome> startPrintAndSleep(GngTreeClient client, float[][] print)
            throws InterruptedException {
        CompletableFuture<Outcome> outcome =
                CompletableFuture.supplyAsync(() -> searchPrint(client, print), Thread::startVirtualThread);
        Thread.sleep(Duration.ofNanos((long) (intervalSeconds * 1e9)));
        return outcome;
    }

    private Outcome searchPrint(GngTreeClient client, float[][] print) {
        QueryRequest first = QueryRequest.createKnn(print[0], k);
        long startNanos = System.nanoTime();
        Answer answer = null;
        boolean failed = false;
        try {
            if (groupColumn == null) {
                answer = client.runKnnQueries(dataset.getName(), first, print).getFirst();
            } else {
                client.findCandidates(
                        dataset.getName(),
                        CandidatesRequest.createBuilder(print, GroupBy.fromColumn(groupColumn))
                                .setK(k)
                                .build());
            }
        } catch (ApiException exception) {
            System.err.println("error: a print failed: " + exception.getMessage());
            failed = true;
        }
        return new Outcome((System.nanoTime() - startNanos) / 1e9, first, answer, failed);
    }

    /** Checks the answers of the last version, which a rebuild has not retired. */
    private long countWrongAnswers(ClusterApi api, List<Outcome> outcomes) {
        long version = api.getDataset(dataset.getName()).versions().getLast().version();
        List<Outcome> checked = outcomes.stream()
                .filter(outcome -> outcome.answer != null && outcome.answer.version() == version)
                .limit(Math.min(checkCount, QueryBatchRequest.MAX_NEIGHBOUR_COUNT / k))
                .toList();
        BenchmarkCommand.printProgress("comparing " + checked.size() + " answers with a full scan");
        if (checked.isEmpty()) {
            return 0;
        }
        List<Answer> expected = api.runScanBatch(
                dataset.getName(),
                new QueryBatchRequest(checked.stream().map(Outcome::query).toList(), version, null, null));
        return IntStream.range(0, checked.size())
                .filter(index -> !Arrays.equals(
                        expected.get(index).ids(),
                        Objects.requireNonNull(checked.get(index).answer).ids()))
                .count();
    }

    /** The time of one print, and its first probe with its answer, which a candidates request or a failure lacks. */
    private record Outcome(
            double seconds, QueryRequest query, @Nullable Answer answer, boolean failed) {}

    /** A failed print counts with the time until its error. {@code seconds} is in the order of the prints' starts. */
    private record RoundReport(
            int printCount,
            long errorCount,
            double minSeconds,
            double medianSeconds,
            double maxSeconds,
            double[] seconds) {
        static RoundReport summarizeOutcomes(List<Outcome> outcomes) {
            double[] seconds = outcomes.stream().mapToDouble(Outcome::seconds).toArray();
            double[] sorted = Arrays.stream(seconds).sorted().toArray();
            long errorCount = outcomes.stream().filter(Outcome::failed).count();
            return new RoundReport(
                    sorted.length,
                    errorCount,
                    sorted[0],
                    sorted[sorted.length / 2],
                    sorted[sorted.length - 1],
                    seconds);
        }
    }
}
