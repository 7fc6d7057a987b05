package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.gngtree.cluster.rpc.Codec;

/** Creates a snapshot and one log entry per command, in which every field has a value and every collection one element. */
final class CatalogSamples {
    /** Valid wherever a name is parsed as that of a stored file. */
    private static final String TEXT = "1-chunk-0-1";

    private CatalogSamples() {}

    /** Returns the JSON form of what this program's encoder writes for each sample. */
    static List<String> encodeSamples() {
        Stream<Object> entries = Stream.of(
                        Command.class.getAnnotation(JsonSubTypes.class).value())
                .map(subtype -> new LogEntry(1, 1L, (Command) createSample(subtype.value())));
        return Stream.concat(Stream.of(createSample(Catalog.class)), entries)
                .map(sample -> Codec.CBOR
                        .readTree(Codec.CBOR.writeValueAsBytes(sample))
                        .toString())
                .toList();
    }

    private static Object createSample(Type type) {
        if (type instanceof ParameterizedType container) {
            Type[] arguments = container.getActualTypeArguments();
            Object element = createSample(arguments[0]);
            if (arguments.length == 2) {
                return new TreeMap<>(Map.of(element, createSample(arguments[1])));
            }
            return container.getRawType() == List.class ? List.of(element) : new TreeSet<>(List.of(element));
        }
        Class<?> rawType = (Class<?>) type;
        if (rawType.isRecord()) {
            return createRecord(rawType);
        }
        if (rawType == Command.class) {
            return createRecord(DatasetCommands.DeleteDataset.class);
        }
        if (rawType.isEnum()) {
            return List.of(rawType.getEnumConstants()).getLast();
        }
        if (rawType.isArray()) {
            return Array.newInstance(rawType.getComponentType(), 1);
        }
        if (rawType == UUID.class) {
            return new UUID(1, 1);
        }
        return rawType == String.class ? TEXT : Codec.CBOR.convertValue(1, rawType);
    }

    private static Object createRecord(Class<?> type) {
        List<RecordComponent> components = List.of(type.getRecordComponents());
        try {
            Constructor<?> constructor = type.getDeclaredConstructor(
                    components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return constructor.newInstance(components.stream()
                    .map(component -> createSample(component.getGenericType()))
                    .toArray());
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("cannot create a sample of " + type, exception);
        }
    }
}
