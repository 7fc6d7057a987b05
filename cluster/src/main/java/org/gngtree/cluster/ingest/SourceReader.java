package org.gngtree.cluster.ingest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExportDirectory;
import org.gngtree.api.ExportLocation;
import org.gngtree.api.LoadRequest;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.formats.ParquetFooter;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.reader.DecoderLimit;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.AllowedSources;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.S3Access;
import org.gngtree.formats.storage.SourceException;
import org.jspecify.annotations.Nullable;

/** Reads the files that clients name, on threads that no other work shares, since a source may stall. */
public final class SourceReader {
    private final NodeContext node;
    private final AllowedSources allowedSources;

    SourceReader(NodeContext node, AllowedSources allowedSources) {
        this.node = node;
        this.allowedSources = allowedSources;
    }

    public static @Nullable S3Access convertSettings(LoadRequest.@Nullable S3Settings s3) {
        if (s3 == null) {
            return null;
        }
        return Arguments.translateErrors(() -> new S3Access(
                URI.create(Arguments.checkPresent("endpoint", s3.endpoint())),
                Arguments.checkPresent("region", s3.region()),
                Arguments.checkPresent("access_key_id", s3.accessKeyId()),
                Arguments.checkPresent("secret_access_key", s3.secretAccessKey()),
                s3.sessionToken()));
    }

    /** Runs {@code read}, and converts its I/O failure to an {@link ApiException}. */
    public <T> T runRead(Scheduler.Work<T> read) {
        try {
            return node.scheduler().runWork(Scheduler.WorkClass.SOURCE, read);
        } catch (UncheckedIOException error) {
            throw translateFailure(node.getName(), Objects.requireNonNull(error.getCause()));
        }
    }

    /** Returns the file at {@code location} if this worker may read it and sees {@code revision}. */
    InputFile describeFile(String location, @Nullable String revision, @Nullable S3Access s3Access) {
        InputFile input = runRead(() -> allowedSources.describeFile(location, s3Access));
        if (revision != null && !input.hasRevision(revision)) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    location + " has " + input.getRevision() + " on " + node.getName() + ", but the client saw "
                            + revision);
        }
        return input;
    }

    /** Returns the directory of an export if this worker may access it. Its methods belong in {@link #runRead}. */
    public ExportDirectory openDirectory(ExportLocation location) {
        return runRead(() -> allowedSources.openDirectory(location.location(), convertSettings(location.s3())));
    }

    /** The estimate parses a Parquet footer, which several tasks could otherwise do at once beyond the heap. */
    long estimateDecoderBytes(InputFile input, ReadOptions options, DecoderLimit limit) {
        long footerBytes = runRead(() -> ParquetFooter.estimateBytes(input, limit));
        try (var _ = node.memory().reserveBytes(MemoryPool.DECODERS, footerBytes)) {
            return runRead(() -> VectorFile.estimateDecoderBytes(input, options, limit));
        }
    }

    DecoderLimit createDecoderLimit() {
        long maxBytes = node.memory().getLimitBytes(MemoryPool.DECODERS);
        return new DecoderLimit(
                maxBytes,
                "the heap of " + node.getName() + " allows " + (maxBytes >> 20)
                        + " MiB; import it without --on-workers, give the workers larger heaps");
    }

    /** Java reports {@code ENOSPC} and {@code EDQUOT} only as text. Every worker writes to the same directory, so no retry helps. */
    private static boolean isOutOfSpace(IOException error) {
        String message = String.valueOf(error.getMessage());
        return message.endsWith("No space left on device") || message.endsWith("Disk quota exceeded");
    }

    static ApiException translateFailure(String nodeName, IOException error) {
        String reporter = nodeName + ": ";
        return switch (error) {
            case InvalidVectorFileException _ ->
                new ApiException(ErrorCode.INVALID_REQUEST, String.valueOf(error.getMessage()));
            case AccessDeniedException denial ->
                new ApiException(
                        ErrorCode.FORBIDDEN,
                        reporter + denial.getFile() + " "
                                + Objects.requireNonNullElse(denial.getReason(), "is not readable"));
            case NoSuchFileException missing ->
                new ApiException(ErrorCode.NOT_FOUND, reporter + missing.getFile() + " does not exist");
            case SourceException.InvalidLocation _ ->
                new ApiException(ErrorCode.INVALID_REQUEST, reporter + error.getMessage());
            case SourceException.AccessDenied _ -> new ApiException(ErrorCode.FORBIDDEN, reporter + error.getMessage());
            case SourceException.NotFound _ -> new ApiException(ErrorCode.NOT_FOUND, reporter + error.getMessage());
            default ->
                new ApiException(
                        isOutOfSpace(error) ? ErrorCode.INSUFFICIENT_SPACE : ErrorCode.UNAVAILABLE,
                        reporter + error.getMessage());
        };
    }
}
