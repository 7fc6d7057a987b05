package org.gngtree.cluster.catalog;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;

/** The commands that change named tokens. */
public final class TokenCommands {
    private static final int MAX_TOKEN_COUNT = 10_000;
    private static final int MAX_ATTEMPT_COUNT = 100;

    private TokenCommands() {}

    /** Creates a token, or adds {@code secretHash} to the one that an earlier attempt with {@code key} has created. */
    public record CreateToken(String key, Token.Definition definition, String secretHash) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Catalog base = editor.getBase();
            String name = definition.name();
            long revision = base.revision() + 1;
            long creationRevision = editor.applyOnce("token/" + key, "creating token '" + name + "'", () -> {
                releaseName(editor);
                return revision;
            });
            List<String> hashes = creationRevision == revision ? List.of() : listEarlierHashes(base);
            editor.putToken(new Token(
                    definition,
                    key,
                    Stream.concat(hashes.stream(), Stream.of(secretHash))
                            .distinct()
                            .toList(),
                    base.findHistoryId(),
                    false,
                    revision,
                    false));
            return 0;
        }

        /** Throws if the name is in use. A full catalog drops the token that was revoked first. */
        private void releaseName(CatalogEditor editor) {
            Catalog base = editor.getBase();
            Predicate<Token> isDisposable = token -> token.isUnusable(base) && token.isAcknowledged();
            Token previous = base.tokens().get(definition.name());
            if (previous != null && !isDisposable.test(previous)) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        "token '" + definition.name() + "' exists; choose another name, or run 'gngtree token revoke "
                                + definition.name() + "' first");
            }
            if (previous == null && base.tokens().size() >= MAX_TOKEN_COUNT) {
                editor.removeToken(base.tokens().values().stream()
                        .filter(isDisposable)
                        .min(Comparator.comparingLong(Token::changeRevision))
                        .orElseThrow(() -> new ApiException(
                                ErrorCode.CONFLICT,
                                "the cluster has the maximum of " + MAX_TOKEN_COUNT + " tokens; revoke one first"))
                        .definition()
                        .name());
            }
        }

        private List<String> listEarlierHashes(Catalog base) {
            Token token = base.tokens().get(definition.name());
            if (token == null || !token.creationKey().equals(key) || token.isUnusable(base)) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        "token '" + definition.name()
                                + "' was created with this idempotency key and has been revoked since");
            }
            if (token.secretHashes().size() >= MAX_ATTEMPT_COUNT) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        "the creation of token '" + definition.name() + "' was repeated " + MAX_ATTEMPT_COUNT
                                + " times, which is the maximum");
            }
            return token.secretHashes();
        }
    }

    /** Revokes a token. The key stops a delayed duplicate from revoking a later token of that name. */
    public record RevokeToken(String key, String name) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce("token/" + key, "revoking token '" + name + "'", () -> {
                Token token = editor.getBase().requireToken(name);
                if (token.isRevoked()) {
                    return token.changeRevision();
                }
                long revision = editor.getBase().revision() + 1;
                editor.putToken(new Token(
                        token.definition(),
                        token.creationKey(),
                        token.secretHashes(),
                        token.historyId(),
                        true,
                        revision,
                        false));
                return revision;
            });
        }
    }

    /** Records that no node can accept a request without the token changes up to the catalog revision {@code revision}. */
    public record AcknowledgeTokens(long revision) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            for (Token token : editor.getBase().tokens().values()) {
                if (!token.isAcknowledged() && token.changeRevision() <= revision) {
                    editor.putToken(new Token(
                            token.definition(),
                            token.creationKey(),
                            token.secretHashes(),
                            token.historyId(),
                            token.isRevoked(),
                            token.changeRevision(),
                            true));
                }
            }
            return 0;
        }
    }
}
