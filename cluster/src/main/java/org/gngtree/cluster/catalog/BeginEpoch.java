package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * The first command after a restore or a forced recovery. The lost commands may have issued version numbers, file ids and row ids
 * that clients still hold, so all of these continue in a range of their own. The command is repeated if a node
 * that adopts the cluster has seen that range in another one.
 *
 * @param supersededEpochs the epochs that recoveries of release 0.4.0 have given up, in ascending order
 * @param clusterId see {@link Epoch}; absent before format 6
 */
@JsonIgnoreProperties("supersededOwners") // Written by release 0.4.0.
public record BeginEpoch(
        long epoch, List<Long> supersededEpochs, @Nullable UUID clusterId) implements Command {
    /** Keeps the row ids of 2,800 epochs below 2^48, which is the limit for sorting them. */
    private static final long ROW_IDS_PER_EPOCH = 100_000_000_000L;

    @Override
    public long applyTo(CatalogEditor editor) {
        Catalog base = editor.getBase();
        if (base.findEpoch().number() >= epoch) {
            return 0;
        }
        Stream<Long> inherited = Stream.concat(
                Stream.ofNullable(base.epochStart()).flatMap(start -> start.supersededEpochs.stream()),
                Stream.ofNullable(base.requiredRecovery())
                        .map(recovery -> Objects.requireNonNullElse(recovery.lostEpoch(), recovery.epoch())));
        editor.setEpochStart(new BeginEpoch(
                epoch,
                Stream.concat(supersededEpochs.stream(), inherited)
                        .distinct()
                        .sorted()
                        .toList(),
                clusterId));
        for (Dataset dataset : base.datasets().values()) {
            DatasetInput input = dataset.input().skipIds(computeRowIdFloor(base, dataset), computeNumberFloor());
            // A lost edit without matches has left no file, so it may have missed any removed one.
            boolean recordsStates = base.resolveFeatureLevel() >= FeatureLevels.LEVEL_2;
            editor.putDataset(dataset.withInput(recordsStates ? input.recordMissedFiles(input) : input));
        }
        return 0;
    }

    /** A dataset from the export of a recovered cluster can be ahead of the epoch's range. It keeps that lead, so each epoch has a new range. */
    private long computeRowIdFloor(Catalog base, Dataset dataset) {
        long rangeOffset = dataset.input().nextRowId() / ROW_IDS_PER_EPOCH
                - base.findEpoch().number();
        boolean keepsOffset = rangeOffset > 0 && base.resolveFeatureLevel() >= FeatureLevels.LEVEL_2;
        return (keepsOffset ? epoch + rangeOffset : epoch) * ROW_IDS_PER_EPOCH;
    }

    /** Returns the number above which the version numbers and file ids of this epoch lie. */
    long computeNumberFloor() {
        return epoch * ReplicatedLog.TERMS_PER_EPOCH;
    }
}
