package org.gngtree.system.format;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;

/**
 * Lists the remote methods, and each record, field and enum constant that nodes send or store. A codec needs a class literal or
 * a type argument, so the search starts from all of those, and needs no registry that a new message could be missing from.
 */
final class SchemaListing {
    private final SortedSet<String> lines = new TreeSet<>();
    private final Set<Class<?>> visitedClasses = new HashSet<>();

    private SchemaListing() {}

    static SortedSet<String> listLines(JavaClasses classes) throws IllegalAccessException {
        SchemaListing listing = new SchemaListing();
        for (JavaClass owner : classes) {
            if (owner.getPackageName().matches("org\\.gngtree\\.(cluster\\..*|server|server\\.config)")) {
                owner.getReferencedClassObjects()
                        .forEach(literal -> listing.addType(literal.getValue().reflect()));
                for (Field field : owner.reflect().getDeclaredFields()) {
                    listing.addField(field);
                }
            }
        }
        return listing.lines;
    }

    /** Omits packages, so that moving a class changes no line. */
    static String describeType(Type type) {
        return type.getTypeName().replaceAll("\\b([a-z]\\w*\\.)+", "").replace('$', '.');
    }

    private void addField(Field field) throws IllegalAccessException {
        if (Modifier.isStatic(field.getModifiers())
                && field.getGenericType() instanceof ParameterizedType type
                && isProductClass(field.getType())) {
            field.setAccessible(true);
            if (field.get(null) instanceof RpcMethod<?, ?> method) {
                lines.add("method " + method.name() + " " + describeType(type));
            }
            for (Type argument : type.getActualTypeArguments()) {
                addType(argument);
            }
        }
    }

    private void addType(Type type) {
        switch (type) {
            case ParameterizedType parameterized -> {
                addType(parameterized.getRawType());
                for (Type argument : parameterized.getActualTypeArguments()) {
                    addType(argument);
                }
            }
            case GenericArrayType array -> addType(array.getGenericComponentType());
            case Class<?> array when array.isArray() -> addType(array.getComponentType());
            case Class<?> product when isProductClass(product) && visitedClasses.add(product) -> addClass(product);
            default -> {}
        }
    }

    private void addClass(Class<?> type) {
        String name = describeType(type);
        if (type.isEnum()) {
            for (Object constant : type.getEnumConstants()) {
                lines.add("constant " + name + "." + ((Enum<?>) constant).name());
            }
        } else if (type.isRecord() && !isService(type)) {
            lines.add("record " + name);
            for (RecordComponent component : type.getRecordComponents()) {
                lines.add("field " + name + "." + component.getName() + " " + describeType(component.getGenericType()));
                addType(component.getGenericType());
            }
        } else if (type.getAnnotation(JsonSubTypes.class) instanceof JsonSubTypes subtypes) {
            for (JsonSubTypes.Type subtype : subtypes.value()) {
                addType(subtype.value());
            }
        } else if (type.isSealed()) {
            for (Class<?> subtype : type.getPermittedSubclasses()) {
                addType(subtype);
            }
        }
    }

    /** A record that holds a node's services cannot be encoded. Its class literal only names a logger. */
    private static boolean isService(Class<?> record) {
        return Stream.of(record.getRecordComponents()).anyMatch(component -> component.getType() == NodeContext.class);
    }

    private static boolean isProductClass(Class<?> type) {
        return type.getPackageName().startsWith("org.gngtree");
    }
}
