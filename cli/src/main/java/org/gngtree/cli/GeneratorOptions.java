package org.gngtree.cli;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.Objects;
import org.gngtree.api.GenerateRequest;
import org.gngtree.formats.generator.Distribution;
import org.gngtree.formats.generator.RowGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options that describe synthetic rows. */
final class GeneratorOptions {
    @Option(
            names = "--count",
            required = true,
            paramLabel = "N",
            converter = CountConverter.class,
            description = "The number of rows, such as 1000000, 1e6 or 1M (suffixes K, M and B).")
    long rowCount;

    @Option(
            names = "--distribution",
            paramLabel = "NAME",
            description = {
                "skewed (default): one Gaussian with 40%% of the rows, and 1,000 with Zipf weights. Centres are"
                        + " uniform in [-1, 1]; the deviation is 1/i along axis i, times 0.5 to 1.5, and each cluster is"
                        + " rotated.",
                "balanced: the same Gaussians with equal weights.",
                "manifold: unit vectors in overlapping clusters near a curved manifold of about 16 dimensions.",
                "duplicates: exact copies of the centres of skewed.",
                "uniform: independent coordinates in [-1, 1]."
            })
    String distribution = "skewed";

    @Option(
            names = "--seed",
            paramLabel = "S",
            description = "Equal options give the same bits on every machine. Default: 1.")
    long seed = 1;

    @Option(names = "--dimension", paramLabel = "D", description = "1 to 2048. Default: 64.")
    int dimension = 64;

    @Option(
            names = "--sorted",
            description = "Store the rows in cluster order. They are no permutation of the unsorted rows.")
    boolean sorted;

    @Option(
            names = "--first-row",
            paramLabel = "N",
            converter = CountConverter.class,
            description = "Skip the first N rows, to continue an earlier generation. Default: 0.")
    @Nullable
    Long firstRow;

    GenerateRequest createRequest() {
        return new GenerateRequest(
                rowCount, Distribution.parse(distribution).getName(), seed, dimension, sorted, firstRow);
    }

    RowGenerator createGenerator() {
        long skippedRowCount = Objects.requireNonNullElse(firstRow, 0L);
        return RowGenerator.create(
                        Distribution.parse(distribution),
                        seed,
                        RowGenerator.computeEndRow(skippedRowCount, rowCount),
                        dimension,
                        sorted)
                .skipRows(skippedRowCount);
    }

    /** Parses a whole number with optional digit grouping, exponent or suffix. */
    static final class CountConverter implements CommandLine.ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            String number = text.toUpperCase(Locale.ROOT)
                    .replaceAll("[_,](?=\\d{3}(\\D|$))", "")
                    .replaceFirst("K$", "E3")
                    .replaceFirst("M$", "E6")
                    .replaceFirst("B$", "E9");
            try {
                return new BigDecimal(number).longValueExact();
            } catch (NumberFormatException | ArithmeticException exception) {
                throw new CommandLine.TypeConversionException(
                        "'" + text + "' is not a whole number such as 1000000, 1e6 or 1M");
            }
        }
    }
}
