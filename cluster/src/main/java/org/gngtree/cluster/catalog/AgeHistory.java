package org.gngtree.cluster.catalog;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Ages the idempotency keys and the {@link BackupHolds} by one {@link #INTERVAL}, and removes the expired ones with their imports and builds. Age
 * is the number of these commands, so no wall clock can expire a key early. A repetition counts again, so only the
 * leader issues the command, and does not retry it.
 */
public record AgeHistory() implements Command {
    public static final Duration INTERVAL = Duration.ofHours(1);

    /** Seven days, after the interval in which a key was last used. */
    static final int MAX_KEY_AGE = 7 * 24;

    static final int MIN_LISTED_BUILD_COUNT = 1000;

    @Override
    public long applyTo(CatalogEditor editor) {
        Set<Long> retainedIds = ageKeys(editor);
        Catalog catalog = editor.getBase();
        BackupHolds holds = catalog.backupHolds();
        editor.setBackupHolds(holds == null ? null : holds.advanceAge());
        for (Dataset dataset : catalog.datasets().values()) {
            dataset.versions().forEach(version -> retainedIds.add(version.buildId()));
            Schedule.Run lastRun =
                    dataset.schedule() == null ? null : dataset.schedule().lastRun();
            if (lastRun != null) {
                retainedIds.add(lastRun.buildId());
            }
        }
        catalog.imports().keySet().stream()
                .filter(id -> !retainedIds.contains(id))
                .forEach(editor::removeImport);
        catalog.builds().keySet().stream()
                .limit(Math.max(0, catalog.builds().size() - MIN_LISTED_BUILD_COUNT))
                .filter(id -> !retainedIds.contains(id))
                .forEach(editor::removeBuild);
        return 0;
    }

    /** Returns the imports and builds whose keys remain. Each has a key, which does not age until it has finished. */
    private static Set<Long> ageKeys(CatalogEditor editor) {
        Catalog catalog = editor.getBase();
        Set<Long> retainedIds = new HashSet<>();
        catalog.idempotentResults().forEach((key, result) -> {
            int age = result.isOwnerId() && catalog.isOwnerActive(result.value()) ? 0 : result.age() + 1;
            if (age > MAX_KEY_AGE) {
                editor.removeIdempotentResult(key);
            } else {
                editor.putIdempotentResult(key, result.withAge(age));
                if (result.isOwnerId()) {
                    retainedIds.add(result.value());
                }
            }
        });
        return retainedIds;
    }
}
