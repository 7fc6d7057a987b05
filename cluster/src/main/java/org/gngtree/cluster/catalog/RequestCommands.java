package org.gngtree.cluster.catalog;

import java.util.Optional;
import org.gngtree.api.ApiException;
import org.jspecify.annotations.Nullable;

/** The commands that make the outcome of a client's request final. */
public final class RequestCommands {
    private RequestCommands() {}

    /**
     * Applies {@code action} unless {@code request} has been refused, and records a refusal.
     *
     * @param leaderRefusal the result of a check outside the catalog. A concurrent attempt may have passed that check,
     *     so the refusal applies only while the idempotency key of {@code action} is unused.
     */
    public record ApplyRequest(
            ClientRequest request, Command action, @Nullable Refusal leaderRefusal) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Optional<Refusal> earlier = request.findRefusal(editor.getBase());
            if (earlier.isPresent()) {
                throw new ApiException(
                        earlier.get().code(),
                        earlier.get().message()
                                + " (the reply to an earlier attempt; a new request needs a new Idempotency-Key"
                                + " or Gngtree-Request-Id)");
            }
            editor.setRequest(this);
            return action.applyTo(editor);
        }

        @Override
        public void recordRejection(CatalogEditor editor, ApiException error) {
            if (Refusal.isDefinite(error)) {
                request.recordRefusal(editor, Refusal.fromError(error));
            }
        }
    }

    /** Records a refusal that no command has produced. */
    public record RefuseRequest(ClientRequest request, Refusal refusal) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            throw refusal.toError();
        }

        @Override
        public void recordRejection(CatalogEditor editor, ApiException error) {
            request.recordRefusal(editor, refusal);
        }
    }

    /** Gives an idempotency key to a command that has none. {@code parameters} describes the command. */
    public record ApplyOnce(String key, String parameters, Command action) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce(key, parameters, () -> action.applyTo(editor));
        }
    }
}
