package org.gngtree.cluster.build;

import java.util.Optional;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.CommandResult;
import org.gngtree.cluster.catalog.RequestCommands;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.storage.LostEdits;

/** Refuses the builds of a dataset with {@link LostEdits}, which the decision could fail. Runs on the leader. */
public final class BuildAdmission {
    private BuildAdmission() {}

    /** Returns the retryable refusal of {@code command} if it submits such a build. Waits briefly for the reports of workers. */
    public static Optional<CommandResult> findRefusal(NodeContext node, Leadership leadership, Command command) {
        Command action = command instanceof RequestCommands.ApplyRequest request ? request.action() : command;
        if (!(action instanceof BuildCommands.SubmitBuild submission)) {
            return Optional.empty();
        }
        LostEdits.awaitReports(node, leadership::getRecoveredCatalog, LostEdits::new, submission.dataset());
        Catalog catalog = leadership.getCatalog();
        return new LostEdits(catalog)
                .findRefusal(catalog, submission.dataset())
                .map(error -> CommandResult.createRefusal(error.getCode(), String.valueOf(error.getMessage())));
    }
}
