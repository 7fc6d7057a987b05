package org.gngtree.cluster.column;

import java.util.AbstractList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.gngtree.api.AttributeDefinition;
import org.jspecify.annotations.Nullable;

/**
 * The labels and attributes of the answers to one request, as lists with one value per hit.
 *
 * @param source has the columns of {@code attributes}, followed by the labels
 * @param heldBytes the memory that the lists hold
 * @param fetchBytes the reserved memory that they use while they are read
 */
public record AnswerColumns(
        List<AttributeDefinition> attributes, boolean hasLabels, Source source, long heldBytes, long fetchBytes) {
    static final AnswerColumns NONE = new AnswerColumns(List.of(), false, (_, _, _, _) -> null, 0, 0);

    /** Returns null if the version has no labels. A row without one has the empty string. */
    public @Nullable List<String> viewLabels(int answerIndex, long[] ids) {
        return hasLabels
                ? new ListView<>(
                        ids.length,
                        index -> Objects.toString(source.getValue(attributes.size(), answerIndex, ids, index), ""))
                : null;
    }

    /** Returns null if the request names no attribute. */
    public @Nullable Map<String, List<@Nullable Object>> viewAttributes(int answerIndex, long[] ids) {
        if (attributes.isEmpty()) {
            return null;
        }
        Map<String, List<@Nullable Object>> lists = new LinkedHashMap<>();
        for (AttributeDefinition attribute : attributes) {
            int column = lists.size();
            lists.put(
                    attribute.name(),
                    new ListView<@Nullable Object>(
                            ids.length, index -> source.getValue(column, answerIndex, ids, index)));
        }
        return lists;
    }

    /** Holds or fetches the values. */
    @FunctionalInterface
    public interface Source {
        /** Returns the value of {@code ids[index]}, where {@code ids} are those of answer {@code answerIndex}. */
        @Nullable
        Object getValue(int column, int answerIndex, long[] ids, int index);
    }

    private static final class ListView<T extends @Nullable Object> extends AbstractList<T> {
        private final int size;
        private final IntFunction<T> elementFunction;

        ListView(int size, IntFunction<T> elementFunction) {
            this.size = size;
            this.elementFunction = elementFunction;
        }

        @Override
        public T get(int index) {
            return elementFunction.apply(Objects.checkIndex(index, size));
        }

        @Override
        public int size() {
            return size;
        }
    }
}
