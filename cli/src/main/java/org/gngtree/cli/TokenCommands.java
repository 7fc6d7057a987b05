package org.gngtree.cli;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.TokenRequest;
import org.gngtree.api.TokenRole;
import org.gngtree.api.TokenStatus;
import org.gngtree.cli.console.Console;
import org.gngtree.client.GngTreeClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "token",
        description = "Create and revoke API tokens, without a restart.",
        synopsisSubcommandLabel = "COMMAND")
final class TokenCommands {
    private static final Pattern LIFETIME = Pattern.compile("(\\d{1,6})([smhd])", Pattern.CASE_INSENSITIVE);

    private final Console console;

    TokenCommands(Console console) {
        this.console = console;
    }

    @Command(name = "create", description = "Create a token, and print its secret this one time.")
    void createToken(
            @Parameters(paramLabel = "NAME", description = "Identifies the holder in the audit log.") String name,
            @Option(
                            names = "--role",
                            required = true,
                            paramLabel = "ROLE",
                            description = "query, import or admin. Each includes the previous ones.")
                    TokenRole role,
            @Option(
                            names = "--dataset",
                            paramLabel = "NAME",
                            description = "Open only this dataset. Repeatable. Default: all.")
                    @Nullable
                    List<String> datasets,
            @Option(
                            names = "--expires",
                            paramLabel = "TIME",
                            description =
                                    "A lifetime such as 90d or 12h, a time such as 2030-06-30T18:00:00Z, or a date, whose start in UTC counts.")
                    @Nullable
                    String expiry,
            @Mixin ConnectionOptions connection) {
        TokenRequest request = new TokenRequest(name, role, datasets, expiry == null ? null : parseExpiryTime(expiry));
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(client.createToken(request, null));
        }
    }

    @Command(name = "list", description = "List the named tokens, without their secrets.")
    void listTokens(@Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(
                    Map.of("tokens", client.listTokens()), "name", "role", "datasets", "expiry_time", "state");
        }
    }

    @Command(name = "revoke", description = "Revoke a token, and wait until no node accepts it.")
    void revokeToken(
            @Parameters(paramLabel = "NAME", description = "The token.") String name,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            TokenStatus submitted = client.submitRevocation(name, null);
            if (submitted.state() == TokenStatus.State.REVOKING) {
                console.printMessage(
                        "The revocation is committed. Waiting about two minutes for the read leases of unreachable nodes to end.");
            }
            client.awaitRevocation(submitted);
            console.printResult(Map.of("revoked", name));
        }
    }

    private static Instant parseExpiryTime(String text) {
        Matcher lifetime = LIFETIME.matcher(text);
        if (lifetime.matches()) {
            return Instant.now().plus(Duration.parse((lifetime.group(2).equalsIgnoreCase("d") ? "P" : "PT") + text));
        }
        try {
            return text.contains(":")
                    ? OffsetDateTime.parse(text).toInstant()
                    : LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant();
        } catch (DateTimeParseException exception) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "--expires must be a lifetime such as 90d, a date such as 2030-06-30 or a time with an offset such as 2030-06-30T18:00:00Z, got '"
                            + text + "'",
                    exception);
        }
    }
}
