package org.gngtree.cluster.catalog;

import java.util.Arrays;
import java.util.Optional;
import org.gngtree.api.ApiJson;
import org.gngtree.formats.storage.ContentDigest;

/**
 * Identifies a write of a client. Once the catalog has recorded its refusal, it refuses every further attempt, so one
 * that has waited in a paused node cannot take effect later. See journal/K35-late-refused-requests.md.
 *
 * @param id shared by all attempts
 * @param parameterDigest stored with the idempotency key, so every release must derive it from the same values
 */
public record ClientRequest(String id, String parameterDigest) {
    /** 128 bits in hexadecimal. */
    private static final int DIGEST_LENGTH = 32;

    /** {@code parameters} are the name of the operation and its arguments, with their defaults filled in. */
    public static ClientRequest create(String id, Object... parameters) {
        String json = ApiJson.MAPPER.writeValueAsString(Arrays.asList(parameters));
        return new ClientRequest(id, ContentDigest.digestText(json).substring(0, DIGEST_LENGTH));
    }

    /**
     * Returns this request in a form that confirms no guess of its parameters without the idempotency {@code key}. Its command must have {@link #hashKey} in
     * place of that key. See journal/K870-filter-digest.md.
     */
    public ClientRequest concealParameters(String key) {
        return create(hashKey(id), "concealed", key, parameterDigest);
    }

    public static String hashKey(String key) {
        return ContentDigest.digestText("key/" + key);
    }

    public ClientRequest withId(String newId) {
        return new ClientRequest(newId, parameterDigest);
    }

    public Optional<Refusal> findRefusal(Catalog catalog) {
        return Optional.ofNullable(catalog.idempotentResults().get(qualifyId())).map(Catalog.IdempotentResult::refusal);
    }

    /** Returns the command that applies {@code command} as an attempt of this request. */
    public Command wrapCommand(Command command) {
        return new RequestCommands.ApplyRequest(this, command, null);
    }

    /** Like {@link #wrapCommand}, but the result is {@code refusal} unless the key of {@code command} is already used. */
    public Command refuseCommand(Command command, Refusal refusal) {
        return new RequestCommands.ApplyRequest(this, command, refusal);
    }

    /** Returns the command that records {@code refusal} and is rejected with it. */
    public Command createRefusalCommand(Refusal refusal) {
        return new RequestCommands.RefuseRequest(this, refusal);
    }

    /** Keeps the first refusal, and restarts its expiry. */
    void recordRefusal(CatalogEditor editor, Refusal refusal) {
        editor.putIdempotentResult(
                qualifyId(),
                new Catalog.IdempotentResult(
                        "", 0, false, 0, null, findRefusal(editor.getBase()).orElse(refusal)));
    }

    private String qualifyId() {
        return "refusal/" + parameterDigest + "/" + id;
    }
}
