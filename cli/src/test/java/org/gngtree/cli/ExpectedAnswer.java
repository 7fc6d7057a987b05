package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.ApiJson;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The right answer to a query, which is compared with a response while that is read, so the test holds no response. */
record ExpectedAnswer(
        int[] ids, double[] squaredDistances, @Nullable IntFunction<String> labelFunction) {

    /** Selects the {@code hitCount} nearest of {@code rowCount} rows by brute force. */
    static ExpectedAnswer computeNearest(
            int rowCount,
            int hitCount,
            IntToDoubleFunction distanceFunction,
            @Nullable IntFunction<String> labelFunction) {
        double[] distances =
                IntStream.range(0, rowCount).mapToDouble(distanceFunction).toArray();
        int[] ids = IntStream.range(0, rowCount)
                .boxed()
                .sorted(Comparator.comparingDouble(id -> distances[id]))
                .limit(hitCount)
                .mapToInt(id -> id)
                .toArray();
        return new ExpectedAnswer(
                ids, Arrays.stream(ids).mapToDouble(id -> distances[id]).toArray(), labelFunction);
    }

    /** Asserts that {@code body} is a complete response with exactly the {@code expected} answers. */
    static void assertResponse(InputStream body, List<ExpectedAnswer> expected) {
        List<String> fieldNames = new ArrayList<>();
        int answerIndex = -1;
        try (JsonParser parser = ApiJson.MAPPER.createParser(body)) {
            while (parser.nextToken() != null) {
                if (parser.isExpectedStartArrayToken() && !parser.currentName().equals("answers")) {
                    fieldNames.add(parser.currentName());
                    answerIndex += parser.currentName().equals("ids") ? 1 : 0;
                    expected.get(answerIndex).assertArray(parser, parser.currentName());
                }
            }
        }
        assertThat(fieldNames)
                .isEqualTo(expected.stream()
                        .flatMap(answer -> Stream.of("ids", "squared_distances", "labels")
                                .limit(answer.labelFunction == null ? 2 : 3))
                        .toList());
    }

    private void assertArray(JsonParser parser, String fieldName) {
        IntPredicate isExpected = switch (fieldName) {
            case "ids" -> index -> parser.getLongValue() == ids[index];
            case "squared_distances" -> index -> parser.getDoubleValue() == squaredDistances[index];
            default -> index -> labelFunction != null && parser.getString().equals(labelFunction.apply(ids[index]));
        };
        int elementCount = 0;
        for (; parser.nextToken() != JsonToken.END_ARRAY; elementCount++) {
            if (!isExpected.test(elementCount)) {
                throw new AssertionError("%s[%d] is wrong: %s".formatted(fieldName, elementCount, parser.getString()));
            }
        }
        assertThat(elementCount).as("the length of " + fieldName).isEqualTo(ids.length);
    }
}
