package org.gngtree.cluster.catalog;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.Map;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.config.FeatureLevels;
import org.jspecify.annotations.Nullable;

/** Evaluates {@link SinceLevel}. */
public final class RequiredLevels {
    private static final ClassValue<RecordComponent[]> COMPONENTS = new ClassValue<>() {
        @Override
        protected RecordComponent[] computeValue(Class<?> type) {
            RecordComponent[] components = type.getRecordComponents();
            for (RecordComponent component : components) {
                component.getAccessor().setAccessible(true);
            }
            return components;
        }
    };

    private RequiredLevels() {}

    /** Returns the lowest feature level at which every node can decode {@code value}. */
    public static int findRequiredLevel(@Nullable Object value) {
        return switch (value) {
            // The API's module cannot use the annotation.
            case ExecutionPlan plan when plan.standbyFilter() != null -> FeatureLevels.LEVEL_2;
            case DatasetSchema schema when schema.columnLengths() != null -> FeatureLevels.LEVEL_2;
            case Record record -> findRecordLevel(record);
            case Map<?, ?> map -> findRequiredLevel(map.values());
            case Collection<?> elements ->
                elements.stream()
                        .mapToInt(RequiredLevels::findRequiredLevel)
                        .max()
                        .orElse(FeatureLevels.INITIAL_LEVEL);
            case null, default -> FeatureLevels.INITIAL_LEVEL;
        };
    }

    private static int findRecordLevel(Record record) {
        int level = getDeclaredLevel(record.getClass());
        for (RecordComponent component : COMPONENTS.get(record.getClass())) {
            Object field;
            try {
                field = component.getAccessor().invoke(record);
            } catch (ReflectiveOperationException error) {
                throw new IllegalStateException("cannot read " + component, error);
            }
            if (field != null) {
                level = Math.max(level, Math.max(getDeclaredLevel(component), findRequiredLevel(field)));
            }
        }
        return level;
    }

    private static int getDeclaredLevel(AnnotatedElement element) {
        SinceLevel annotation = element.getAnnotation(SinceLevel.class);
        return annotation == null ? FeatureLevels.INITIAL_LEVEL : annotation.value();
    }
}
