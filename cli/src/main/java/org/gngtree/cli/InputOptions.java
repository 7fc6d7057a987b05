package org.gngtree.cli;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.formats.ReadOptions;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.VectorFormat;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.InputLocations;
import org.gngtree.formats.storage.S3Access;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where vector files are stored and which of their columns to read. */
final class InputOptions {
    static final String FILES_DESCRIPTION = "Vector files (.fbin, .fvecs, .bvecs, .npy, .hdf5, .parquet, .csv, .tsv,"
            + " .jsonl), directories, globs or s3:// URLs. Ids continue in this order.";

    private static final String ACCESS_KEY_VARIABLE = "GNGTREE_S3_ACCESS_KEY_ID";
    private static final String SECRET_KEY_VARIABLE = "GNGTREE_S3_SECRET_ACCESS_KEY";

    @Option(
            names = "--vector-column",
            split = ",",
            paramLabel = "NAME",
            description = "The columns, JSON fields or HDF5 dataset that form the vector. Default: the only list"
                    + " column, or else all columns.")
    List<String> vectorColumns = new ArrayList<>();

    @Option(
            names = "--ignore-column",
            split = ",",
            paramLabel = "NAME",
            description = "Columns that are not part of the vector.")
    List<String> ignoredColumns = new ArrayList<>();

    @Option(
            names = "--label-column",
            paramLabel = "NAME",
            description = "The column with each row's label, which a cluster stores and returns in answers.")
    @Nullable
    String labelColumn;

    @Option(
            names = "--header",
            arity = "1",
            paramLabel = "true|false",
            description = "Whether CSV files have a header. Default: detected.")
    @Nullable
    Boolean hasHeader;

    @Option(
            names = "--decimal-comma",
            arity = "1",
            paramLabel = "true|false",
            description = "Whether CSV files write 1,5 for 1.5. Default: detected.")
    @Nullable
    Boolean hasDecimalComma;

    @Option(
            names = "--s3-endpoint",
            paramLabel = "URL",
            description = "The server of s3:// locations. The credentials come from " + ACCESS_KEY_VARIABLE + " and "
                    + SECRET_KEY_VARIABLE + ".")
    @Nullable
    URI s3Endpoint;

    @Option(
            names = "--s3-region",
            paramLabel = "REGION",
            description = "The region for --s3-endpoint, such as us-east-1.")
    @Nullable
    String s3Region;

    ReadOptions getReadOptions() {
        return new ReadOptions(vectorColumns, ignoredColumns, labelColumn, hasHeader, hasDecimalComma);
    }

    @Nullable
    S3Access getS3Access() {
        if (s3Endpoint == null) {
            return null;
        }
        String accessKeyId = System.getenv(ACCESS_KEY_VARIABLE);
        String secretAccessKey = System.getenv(SECRET_KEY_VARIABLE);
        if (s3Region == null || accessKeyId == null || secretAccessKey == null) {
            throw new IllegalArgumentException("--s3-endpoint requires --s3-region and the environment variables "
                    + ACCESS_KEY_VARIABLE + " and " + SECRET_KEY_VARIABLE);
        }
        return new S3Access(s3Endpoint, s3Region, accessKeyId, secretAccessKey);
    }

    List<InputFile> listFiles(List<String> locations) throws IOException {
        return new InputLocations(getS3Access(), VectorFormat::isVectorFile).expandLocations(locations);
    }

    VectorFiles openFiles(List<String> locations) throws IOException {
        return VectorFiles.open(listFiles(locations), getReadOptions());
    }
}
