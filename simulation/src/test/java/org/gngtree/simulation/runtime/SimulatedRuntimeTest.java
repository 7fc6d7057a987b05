package org.gngtree.simulation.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import org.gngtree.cluster.runtime.ClusterIdentity;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Transport;
import org.junit.jupiter.api.Test;

/** Checks that the simulated runtime really has the failure modes on which the simulation relies. */
class SimulatedRuntimeTest {
    private static final Machine.Hardware HARDWARE = new Machine.Hardware(1, 1_000_000, 1_000_000);
    private static final long SECOND_NANOS = 1_000_000_000;

    @Test
    void powerLossKeepsOnlyWhatWasSynced() {
        Set<String> outcomes = new TreeSet<>();
        for (int seed = 0; seed < 50; seed++) {
            EventLoop loop = new EventLoop(seed, null);
            Machine machine = createMachine(loop, "a");
            Disk disk = machine.getDisk().openFor(machine.getProcess());
            machine.getProcess()
                    .startThread(() -> machine.getProcess().runWork(Scheduler.WorkClass.DISK, () -> {
                        writeFile(disk, "durable").syncContents();
                        writeFile(disk, "unsynced-contents");
                        disk.syncDirectory();
                        writeFile(disk, "unsynced-entry").syncContents();
                        return true;
                    }));
            advanceClock(loop, 1);

            machine.cutPower();

            Map<String, SimulatedFile> files = machine.getDisk().getFiles();
            assertThat(files.get("durable").getContents()).containsExactly(1, 2, 3);
            outcomes.add("size " + files.get("unsynced-contents").getSize());
            outcomes.add("entry " + files.containsKey("unsynced-entry"));
        }
        assertThat(outcomes).contains("size 0", "size 3", "entry false", "entry true");
    }

    @Test
    void pauseDefersAThreadAndKillDiscardsIt() {
        EventLoop loop = new EventLoop(1, null);
        Machine machine = createMachine(loop, "a");
        SimulatedProcess process = machine.getProcess();
        List<String> steps = new ArrayList<>();
        process.startThread(() -> {
            try {
                steps.add("started");
                process.sleepNanos(10 * SECOND_NANOS);
            } finally {
                steps.add("finished");
            }
        });

        process.pauseProcess();
        advanceClock(loop, 100);
        assertThat(steps).isEmpty();
        process.resumeProcess();
        advanceClock(loop, 1);
        machine.killProcess();
        advanceClock(loop, 100);

        assertThat(steps).containsExactly("started");
    }

    @Test
    void oneWayPartitionDeliversTheRequestAndFailsTheCall() {
        EventLoop loop = new EventLoop(1, null);
        SimulatedNetwork network = new SimulatedNetwork(loop, 1_000_000, (_, _, _, _, _) -> {});
        Machine client = createMachine(loop, "client");
        Machine server = createMachine(loop, "server");
        network.addMachine(server);
        List<String> handledMethods = new ArrayList<>();
        network.createTransport(server.getProcess(), new ClusterIdentity(new UUID(0, 0)))
                .startListening((method, request) -> {
                    handledMethods.add(method);
                    return CompletableFuture.completedFuture(request);
                });
        network.addPartition((source, _) -> source.equals("server"));

        CompletableFuture<byte[]> reply = network.createTransport(
                        client.getProcess(), new ClusterIdentity(new UUID(0, 0)))
                .sendRequest("server", Transport.TrafficClass.INTERACTIVE, "echo", new byte[1]);
        advanceClock(loop, 60);

        assertThat(handledMethods).containsExactly("echo");
        assertThat(reply.exceptionNow()).isInstanceOf(IOException.class);
    }

    /** While another thread of the JVM holds a lock that a simulated thread needs, simulated time stands still. */
    @Test
    void sharedLocksTakeNoSimulatedTime() throws InterruptedException {
        ReentrantLock lock = new ReentrantLock();
        Object monitor = new Object();
        EventLoop loop = new EventLoop(1, null);
        AtomicReference<Thread> simulatedThread = new AtomicReference<>();
        AtomicLong finishNanos = new AtomicLong(-1);
        createMachine(loop, "a").getProcess().startThread(() -> {
            simulatedThread.set(Thread.currentThread());
            lock.lock();
            synchronized (monitor) {
                finishNanos.set(loop.getNowNanos());
            }
        });
        Thread carrier = new Thread(() -> advanceClock(loop, 1));

        synchronized (monitor) {
            lock.lock();
            carrier.start();
            waitForState(simulatedThread, Thread.State.WAITING);
            lock.unlock();
            waitForState(simulatedThread, Thread.State.BLOCKED);
        }
        carrier.join();

        assertThat(finishNanos).hasValue(0);
    }

    private static void waitForState(AtomicReference<Thread> thread, Thread.State state) throws InterruptedException {
        while (thread.get() == null || thread.get().getState() != state) {
            Thread.sleep(5);
        }
    }

    private static Machine createMachine(EventLoop loop, String name) {
        Machine machine = new Machine(loop, name, HARDWARE, (_, _, _, _) -> {});
        machine.startProcess();
        return machine;
    }

    private static Disk.WritableFile writeFile(Disk disk, String name) throws IOException {
        Disk.WritableFile file = disk.createFile(name);
        file.appendBytes(ByteBuffer.wrap(new byte[] {1, 2, 3}));
        return file;
    }

    private static void advanceClock(EventLoop loop, int seconds) {
        AtomicBoolean reached = new AtomicBoolean();
        loop.scheduleEvent(seconds * SECOND_NANOS, () -> reached.set(true));
        loop.runUntil(reached::get);
        assertThat(loop.getTrace().getViolation()).isNull();
    }
}
