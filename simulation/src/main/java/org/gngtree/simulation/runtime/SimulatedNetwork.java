package org.gngtree.simulation.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.runtime.ClusterIdentity;
import org.gngtree.cluster.runtime.Transport;
import org.jspecify.annotations.Nullable;

/** The links between machines and their faults. The transport address of a machine is its name. */
public final class SimulatedNetwork {
    private static final long NANOS_PER_BYTE = 15;

    private final EventLoop loop;
    private final long latencyNanos;
    private final Observer observer;
    private final Map<String, Machine> machines = new HashMap<>();
    private final Map<String, Listener> listeners = new HashMap<>();
    private final List<Partition> partitions = new ArrayList<>();
    private final List<CallDelay> callDelays = new ArrayList<>();
    private final List<Degradation> degradations = new ArrayList<>();

    /** Creates a network whose typical one-way latency is {@code latencyNanos}. */
    public SimulatedNetwork(EventLoop loop, long latencyNanos, Observer observer) {
        this.loop = loop;
        this.latencyNanos = latencyNanos;
        this.observer = observer;
    }

    public void addMachine(Machine machine) {
        machines.put(machine.getName(), machine);
    }

    /** Returns the transport of {@code process}. */
    public Transport createTransport(SimulatedProcess process, ClusterIdentity identity) {
        return new Transport() {
            @Override
            public CompletableFuture<byte[]> sendRequest(
                    String address, TrafficClass trafficClass, String target, byte[] request) {
                Machine server = Objects.requireNonNull(machines.get(address), () -> "unknown address " + address);
                SimulatedCall call = new SimulatedCall(loop, SimulatedNetwork.this, process, identity, server, target);
                for (CallDelay delay : callDelays) {
                    if (delay.method.equals(Rpc.removeDestination(target))
                            && delay.isSender.test(process.getMachine().getName())) {
                        return process.startTimer(delay.duration).thenCompose(_ -> call.startCall(request));
                    }
                }
                return call.startCall(request);
            }

            @Override
            public void startListening(Handler handler) {
                listeners.put(process.getMachine().getName(), new Listener(process, identity, handler));
            }
        };
    }

    /** Drops the packets of {@code partition} until the returned action is run. */
    public Runnable addPartition(Partition partition) {
        partitions.add(partition);
        return () -> partitions.remove(partition);
    }

    /** Applies {@code degradation} until the returned action is run. */
    public Runnable addDegradation(Degradation degradation) {
        degradations.add(degradation);
        return () -> degradations.remove(degradation);
    }

    /** Holds each new call of {@code method} from the selected machines for {@code duration}, until the returned action is run. */
    public Runnable delayCalls(Predicate<String> isSender, String method, Duration duration) {
        CallDelay delay = new CallDelay(isSender, method, duration);
        callDelays.add(delay);
        return () -> callDelays.remove(delay);
    }

    /** Returns whether a packet from {@code source} arrives at {@code target}. */
    boolean canSend(Machine source, Machine target) {
        for (Partition partition : partitions) {
            if (partition.blocksPacket(source.getName(), target.getName())) {
                return false;
            }
        }
        return source.isPoweredOn() && target.isPoweredOn();
    }

    /** Returns whether packets arrive in both directions. */
    boolean isConnected(Machine first, Machine second) {
        return canSend(first, second) && canSend(second, first);
    }

    long drawDelay(Machine source, Machine target, int byteCount) {
        long delayNanos = loop.getRandom().drawDelay(latencyNanos) + byteCount * NANOS_PER_BYTE;
        for (Degradation degradation : degradations) {
            if (degradation.affectsLink(source, target)) {
                delayNanos += loop.getRandom().nextLong(degradation.maxDelayNanos + 1);
            }
        }
        return delayNanos;
    }

    /** Decides whether packet loss breaks the connection during the transfer of one message. */
    boolean drawLoss(Machine source, Machine target) {
        for (Degradation degradation : degradations) {
            if (degradation.affectsLink(source, target) && loop.getRandom().drawChance(degradation.lossProbability)) {
                return true;
            }
        }
        return false;
    }

    @Nullable
    Listener findListener(Machine machine) {
        Listener listener = listeners.get(machine.getName());
        return listener != null && listener.process.isAlive() ? listener : null;
    }

    Observer getObserver() {
        return observer;
    }

    private record CallDelay(Predicate<String> isSender, String method, Duration duration) {}

    record Listener(SimulatedProcess process, ClusterIdentity identity, Transport.Handler handler) {}

    /** Selects the packets to drop, by the names of their machines. */
    @FunctionalInterface
    public interface Partition {
        boolean blocksPacket(String source, String target);
    }

    /** Adds message loss and a random delay to the links of the machines named in {@code machineNames}. */
    public record Degradation(Set<String> machineNames, double lossProbability, long maxDelayNanos) {
        boolean affectsLink(Machine source, Machine target) {
            return machineNames.contains(source.getName()) || machineNames.contains(target.getName());
        }
    }

    /** Is told of each message as it is sent, and may inject a fault that takes effect before it arrives. */
    @FunctionalInterface
    public interface Observer {
        void observeMessage(Machine source, Machine target, String method, boolean reply, int byteCount);
    }
}
