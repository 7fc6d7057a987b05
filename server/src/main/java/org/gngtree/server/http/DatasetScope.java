package org.gngtree.server.http;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildApi;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.DigestRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExportLocation;
import org.gngtree.api.LoadRequest;
import org.gngtree.api.OpenImport;
import org.gngtree.api.ScheduleStatus;
import org.gngtree.cluster.node.TokenAuthority;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.formats.storage.InputLocations;
import org.jspecify.annotations.Nullable;

/** Confines a token to its datasets. A route that this class does not know is closed to such a token. */
final class DatasetScope {
    /** The lists of these routes omit the entries of other datasets. */
    private static final Set<String> LIST_PATHS = Set.of("/v1/datasets", "/v1/imports", "/v1/builds", "/v1/schedules");

    /** Clients need these routes, which concern no dataset. */
    private static final Set<String> SHARED_PATHS = Set.of("/v1/node", "/v1/file-digests");

    private final BuildApi builds;
    private final TokenAuthority authority;

    DatasetScope(BuildApi builds, TokenAuthority authority) {
        this.builds = builds;
        this.authority = authority;
    }

    /** Runs the operation of {@code route} for a token that opens only {@code datasets}, or throws. */
    @Nullable
    Object runOperation(Route route, HttpExchange exchange, List<String> datasets) {
        if (LIST_PATHS.contains(route.path()) && route.method().equals("GET")) {
            Map<?, ?> wrapper =
                    (Map<?, ?>) Objects.requireNonNull(route.operation().apply(exchange));
            Map.Entry<?, ?> field = wrapper.entrySet().iterator().next();
            return Map.of(
                    field.getKey(),
                    ((List<?>) field.getValue())
                            .stream()
                                    .filter(entry -> datasets.contains(getDataset(entry)))
                                    .toList());
        }
        if (route.role() != AccessControl.Role.ANONYMOUS
                && !SHARED_PATHS.contains(route.path())
                && findDataset(route.path(), exchange)
                        .filter(datasets::contains)
                        .isEmpty()) {
            throw new ApiException(
                    ErrorCode.FORBIDDEN, "the token opens only the datasets " + String.join(", ", datasets));
        }
        exchange.setBodyCheck(DatasetScope::checkLocations);
        return route.operation().apply(exchange);
    }

    /** The workers' directories can hold the files of any dataset. In S3, the caller's own credentials decide. */
    private static void checkLocations(Object body) {
        Stream<String> locations = switch (body) {
            case ExportLocation export -> Stream.of(export.location());
            case LoadRequest load -> streamFiles(load.files()).map(LoadRequest.SourceFile::location);
            case DigestRequest digest -> streamFiles(digest.files()).map(DigestRequest.SizedFile::location);
            default -> Stream.empty();
        };
        if (!locations.allMatch(
                location -> InputLocations.isS3Location(Arguments.checkPresent("location", location)))) {
            throw new ApiException(
                    ErrorCode.FORBIDDEN,
                    "a token that is limited to datasets cannot use the workers' directories;"
                            + " omit --on-workers, use an s3:// location, or use a token for all datasets");
        }
    }

    private static <T> Stream<T> streamFiles(List<T> files) {
        return Arguments.checkPresent("files", files).stream()
                .map(file -> Arguments.checkPresent("each of files", file));
    }

    private Optional<String> findDataset(String path, Exchange exchange) {
        if (path.startsWith("/v1/datasets/{name}")) {
            return Optional.of(exchange.getString("name"));
        }
        if (path.startsWith("/v1/imports/{id}")) {
            return Optional.of(authority.findImportDataset(exchange.getLong("id")));
        }
        return path.startsWith("/v1/builds/{id}")
                ? Optional.of(builds.getBuild(exchange.getLong("id")).dataset())
                : Optional.empty();
    }

    private static String getDataset(Object entry) {
        return switch (entry) {
            case DatasetStatus dataset -> dataset.name();
            case OpenImport openImport -> openImport.dataset();
            case BuildStatus build -> build.dataset();
            case ScheduleStatus schedule -> schedule.dataset();
            default -> throw new IllegalArgumentException(entry.getClass() + " belongs to no dataset");
        };
    }
}
