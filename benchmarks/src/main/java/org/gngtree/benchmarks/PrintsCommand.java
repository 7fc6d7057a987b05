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
import org.gngtree.api.Answer;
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
    /** The prints whose first probe is compared with a full scan. */
    private static final int MAX_CHECK_COUNT = 64;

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
        List<Outcome> measured = new ArrayList<>();
        for (int round = 0; round < warmUpRoundCount + roundCount; round++) {
            List<Outcome> outcomes = runRound(clients, probes, (long) round * printCount * probeCount);
            if (round >= warmUpRoundCount) {
                measured.addAll(outcomes);
                double[] seconds =
                        outcomes.stream().mapToDouble(Outcome::seconds).sorted().toArray();
                System.out.println(ApiJson.MAPPER.writeValueAsString(
                        new RoundReport(printCount, seconds[0], seconds[printCount / 2], seconds[printCount - 1])));
            }
        }
        long wrongCount = countWrongAnswers(api, measured);
        if (wrongCount > 0) {
            System.err.println("error: " + wrongCount + " answers differ from a full scan");
        }
        return wrongCount == 0 ? 0 : 1;
    }

    private List<Outcome> runRound(List<GngTreeClient> clients, ProbeSource probes, long firstProbe)
            throws InterruptedException {
        float[][][] prints = new float[printCount][probeCount][];
        for (int index = 0; index < printCount * probeCount; index++) {
            prints[index / probeCount][index % probeCount] = probes.generateProbe(firstProbe + index, 1);
        }
        List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
        for (float[][] print : prints) {
            GngTreeClient client = clients.get(outcomes.size());
            outcomes.add(CompletableFuture.supplyAsync(() -> searchPrint(client, print), Thread::startVirtualThread));
            Thread.sleep(Duration.ofNanos((long) (intervalSeconds * 1e9)));
        }
        return outcomes.stream().map(CompletableFuture::join).toList();
    }

    private Outcome searchPrint(GngTreeClient client, float[][] print) {
        QueryRequest first = QueryRequest.createKnn(print[0], k);
        long startNanos = System.nanoTime();
        Answer answer = null;
        if (groupColumn == null) {
            answer = client.runKnnQueries(dataset.getName(), first, print).getFirst();
        } else {
            client.findCandidates(
                    dataset.getName(),
                    CandidatesRequest.createBuilder(print, GroupBy.fromColumn(groupColumn))
                            .setK(k)
                            .build());
        }
        return new Outcome((System.nanoTime() - startNanos) / 1e9, first, answer);
    }

    /** Checks the answers of the last version, which a rebuild has not retired. */
    private long countWrongAnswers(ClusterApi api, List<Outcome> outcomes) {
        Long version = outcomes.getLast().answer == null
                ? null
                : outcomes.getLast().answer.version();
        List<Outcome> checked = outcomes.stream()
                .filter(outcome -> outcome.answer != null && Objects.equals(outcome.answer.version(), version))
                .limit(Math.min(MAX_CHECK_COUNT, QueryBatchRequest.MAX_NEIGHBOUR_COUNT / k))
                .toList();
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

    /** The time of one print, and its first probe with its answer, which is null for a candidates request. */
    private record Outcome(
            double seconds, QueryRequest query, @Nullable Answer answer) {}

    private record RoundReport(int printCount, double minSeconds, double medianSeconds, double maxSeconds) {}
}
