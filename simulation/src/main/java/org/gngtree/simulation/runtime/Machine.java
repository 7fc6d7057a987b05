package org.gngtree.simulation.runtime;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.runtime.Scheduler;

/** A host with a wall clock, a disk and at most one live process. */
public final class Machine {
    private static final long START_EPOCH_MILLIS = 1_800_000_000_000L;

    private final EventLoop loop;
    private final String name;
    private final Hardware hardware;
    private final SimulatedDisk disk;
    private final Map<Scheduler.WorkClass, Integer> workCounts = new EnumMap<>(Scheduler.WorkClass.class);
    private SimulatedProcess process;
    private boolean poweredOn = true;
    private long wallClockOffsetMillis;
    private CompletableFuture<Void> diskResponse = CompletableFuture.completedFuture(null);
    private int diskSlowdown = 1;
    private long diskEndNanos;
    private int searchSlowdown = 1;
    private int backgroundSlowdown = 1;
    private boolean isProcessorBusy;

    /** Creates a machine whose process has not been started. */
    public Machine(EventLoop loop, String name, Hardware hardware, SimulatedDisk.Observer diskObserver) {
        this.loop = loop;
        this.name = name;
        this.hardware = hardware;
        this.disk = new SimulatedDisk(loop.getRandom(), diskObserver);
        this.process = new SimulatedProcess(loop, this);
        process.killProcess();
    }

    public String getName() {
        return name;
    }

    Hardware getHardware() {
        return hardware;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    /** Returns the latest process, which may have been killed. */
    public SimulatedProcess getProcess() {
        return process;
    }

    /** Returns whether the operating system runs, and so refuses connections when there is no process. */
    boolean isPoweredOn() {
        return poweredOn;
    }

    /** Replaces the current process by a new one without threads. */
    public SimulatedProcess startProcess() {
        killProcess();
        poweredOn = true;
        process = new SimulatedProcess(loop, this);
        return process;
    }

    /** Kills the process. Unsynced writes stay in the page cache. */
    public void killProcess() {
        process.killProcess();
    }

    /** Kills the process without closing its connections, and discards unsynced writes. */
    public void cutPower() {
        killProcess();
        poweredOn = false;
        disk.discardUnsyncedChanges();
    }

    long getEpochMillis() {
        return START_EPOCH_MILLIS + loop.getNowNanos() / 1_000_000 + wallClockOffsetMillis;
    }

    public void setWallClockOffset(long offsetMillis) {
        wallClockOffsetMillis = offsetMillis;
    }

    /** Multiplies the duration of disk work and of fsync by {@code factor}. Running operations keep their duration. */
    public void setDiskSlowdown(int factor) {
        diskSlowdown = factor;
    }

    /** Returns the time until all disk operations that have started have ended. */
    public Duration getRemainingDiskDuration() {
        return Duration.ofNanos(Math.max(0, diskEndNanos - loop.getNowNanos()));
    }

    /** Blocks all new disk work until the returned action runs. */
    public Runnable hangDisk() {
        CompletableFuture<Void> response = new CompletableFuture<>();
        diskResponse = response;
        return () -> response.complete(null);
    }

    void awaitDisk() {
        diskResponse.join();
    }

    public void setBackgroundSlowdown(int factor) {
        backgroundSlowdown = factor;
    }

    /** Multiplies the duration of a search's units of work by {@code factor}. */
    public void setSearchSlowdown(int factor) {
        searchSlowdown = factor;
    }

    /** Makes the process report that it uses all cores, without delaying it. */
    public void setProcessorBusy(boolean isBusy) {
        isProcessorBusy = isBusy;
    }

    boolean isProcessorBusy() {
        return isProcessorBusy;
    }

    /** Returns how many units of work of {@code workClass} have started on this machine. */
    public int getWorkCount(Scheduler.WorkClass workClass) {
        return workCounts.getOrDefault(workClass, 0);
    }

    long drawWorkNanos(Scheduler.WorkClass workClass) {
        workCounts.merge(workClass, 1, Integer::sum);
        SimulationRandom random = loop.getRandom();
        return switch (workClass) {
            case QUERY, EXPENSIVE_QUERY, BATCH_QUERY, MANIFEST, MERGE ->
                random.drawDelay(hardware.workNanos() / 10 * searchSlowdown);
            case BACKGROUND, SOURCE, SCRUB -> random.drawDelay(hardware.workNanos() * backgroundSlowdown);
            case DISK, UPLOAD -> {
                long delayNanos = random.drawDelay(hardware.diskNanos() * diskSlowdown);
                diskEndNanos = Math.max(diskEndNanos, loop.getNowNanos() + delayNanos);
                yield delayNanos;
            }
            // Like the application of commands, the coding of the simulation's small catalogs takes no time.
            case CATALOG -> 0;
        };
    }

    /** The core count, and the typical durations of a unit of background work and of a disk operation. */
    public record Hardware(int coreCount, long workNanos, long diskNanos) {}
}
