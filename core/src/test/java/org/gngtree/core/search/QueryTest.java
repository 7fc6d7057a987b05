package org.gngtree.core.search;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class QueryTest {
    private static final float[] VECTOR = {1, 2};

    @Test
    void refusesInvalidArgumentsByName() {
        assertRefused(() -> new Query.Knn(VECTOR, 0), "k must be 1 to 10000, got 0");
        assertRefused(() -> new Query.Knn(VECTOR, 10_001), "got 10001");
        assertRefused(() -> new Query.Knn(new float[0], 1), "vector must have 1 to 2048 values");
        assertRefused(() -> new Query.Knn(new float[] {1, Float.NaN}, 1), "vector[1]");
        assertRefused(() -> Query.Radius.fromRadius(VECTOR, -1, -1, 1), "radius");
        assertRefused(() -> Query.Radius.fromRadius(VECTOR, Double.NaN, -1, 1), "radius");
        assertRefused(() -> Query.Radius.fromRadius(VECTOR, 1, -2, 1), "after_id");
        assertRefused(() -> Query.Radius.fromRadius(VECTOR, 1, -1, 0), "limit");
        assertRefused(() -> new Query.Box(VECTOR, new float[3], -1, 1), "same length, got 2 and 3");
        assertRefused(() -> new Query.Box(VECTOR, new float[] {Float.POSITIVE_INFINITY, 1}, -1, 1), "upper[0]");
    }

    private static void assertRefused(ThrowingCallable constructor, String expectedFragment) {
        assertThatIllegalArgumentException().isThrownBy(constructor).withMessageContaining(expectedFragment);
    }
}
