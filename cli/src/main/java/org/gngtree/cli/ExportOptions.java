package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.commons.io.function.IOFunction;
import org.gngtree.api.ExportDirectory;
import org.gngtree.api.ExportLocation;
import org.gngtree.api.LoadRequest;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.console.ProgressBar;
import org.gngtree.client.ExportTransfer;
import org.gngtree.client.GngTreeClient;
import org.gngtree.client.LocalExportDirectory;
import org.gngtree.formats.storage.AllowedSources;
import org.gngtree.formats.storage.InputLocations;
import org.gngtree.formats.storage.LocalFile;
import org.gngtree.formats.storage.S3Access;
import org.gngtree.formats.storage.S3ExportDirectory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say who accesses the directory of an export, and the transfer through this process. */
final class ExportOptions {
    /** A transfer shorter than this shows no progress. */
    private static final Duration PROGRESS_DELAY = Duration.ofSeconds(2);

    @Option(
            names = "--on-workers",
            description = "Have the workers access the directory in parallel. Their "
                    + AllowedSources.ENVIRONMENT_VARIABLE + " must list the shared directory or the S3 endpoint.")
    boolean usesWorkers;

    @Mixin
    S3Options s3 = new S3Options();

    ExportLocation createLocation(String location) throws IOException {
        S3Access access = s3.getS3Access();
        return new ExportLocation(
                InputLocations.isS3Location(location)
                        ? location
                        : LocalFile.normalizePath(parsePath(location).toAbsolutePath())
                                .toString(),
                access == null
                        ? null
                        : new LoadRequest.S3Settings(
                                access.endpoint().toString(),
                                access.region(),
                                access.accessKeyId(),
                                access.secretAccessKey(),
                                access.sessionToken()));
    }

    /** Shows the progress of {@code operation}, and cancels it if the process is interrupted. */
    <T> T runTransfer(
            GngTreeClient client,
            Console console,
            String title,
            String location,
            IOFunction<ExportTransfer, T> operation)
            throws IOException {
        ExportDirectory directory = InputLocations.isS3Location(location)
                ? new S3ExportDirectory(location, s3.getS3Access())
                : new LocalExportDirectory(parsePath(location));
        try (ProgressBar progressBar = console.startProgressBar(title)) {
            long startNanos = System.nanoTime();
            ExportTransfer transfer = new ExportTransfer(client, directory, fraction -> {
                if (System.nanoTime() - startNanos > PROGRESS_DELAY.toNanos()) {
                    progressBar.updateProgress(fraction, "transferring parts");
                }
            });
            Runtime.getRuntime().addShutdownHook(new Thread(transfer::cancelTransfer));
            return operation.apply(transfer);
        }
    }

    private static Path parsePath(String location) {
        if (location.isEmpty()) {
            throw new IllegalArgumentException("the directory is empty, as from an unset shell variable");
        }
        return PathArguments.parsePath(location);
    }
}
