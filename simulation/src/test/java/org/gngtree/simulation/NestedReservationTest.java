package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tasks nest reservations in pool order on two nodes, whose heap is large enough for the total of all pools to apply. */
class NestedReservationTest {
    /** {@code limitFactor} is the largest reservation as a multiple of its pool's limit. */
    @ParameterizedTest
    @ValueSource(doubles = {0.25, 1, 2})
    void nestedReservationsEndAtTheSupportedHeap(double limitFactor) {
        ScriptedCluster scripted = new ScriptedCluster();
        Scheduler scheduler = scripted.cluster.getClientProcess();
        Tasks tasks = new Tasks(scheduler);
        List<MemoryBudget> budgets =
                List.of(new MemoryBudget(scheduler, 1L << 30), new MemoryBudget(scheduler, 1L << 30));
        scripted.runUnchecked(() -> {
            List<Boolean> outcomes =
                    tasks.mapParallel(IntStream.range(0, 200).boxed().toList(), 32, seed -> {
                        Random random = new Random(seed);
                        List<MemoryBudget.Reservation> held = new ArrayList<>();
                        try {
                            for (MemoryPool pool : MemoryPool.values()) {
                                if (!pool.name().endsWith("_CACHE") && random.nextInt(3) == 0) {
                                    long byteCount = random.nextLong((long)
                                            (limitFactor * budgets.getFirst().getLimitBytes(pool)));
                                    held.add(budgets.get(random.nextInt(2)).reserveBytes(pool, byteCount));
                                    tasks.sleep(Duration.ofMillis(1));
                                }
                            }
                            return true;
                        } catch (ApiException error) {
                            assertThat(error.getCode()).isEqualTo(ErrorCode.OVERLOADED);
                            return false;
                        } finally {
                            held.forEach(MemoryBudget.Reservation::close);
                        }
                    });

            assertThat(outcomes).contains(true);
            assertThat(budgets)
                    .flatMap(MemoryBudget::listUsage)
                    .allMatch(usage -> usage.reservedBytes() == 0 && usage.waiterCount() == 0);
        });
    }
}
