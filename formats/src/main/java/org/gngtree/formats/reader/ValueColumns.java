package org.gngtree.formats.reader;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.DatasetSchema;
import org.jspecify.annotations.Nullable;

/**
 * The label and attribute columns that a file must supply: those of the schema, and those that options add.
 *
 * @param attributes a new attribute without a stated type is a string until the schema is proposed
 */
public record ValueColumns(@Nullable String label, List<AttributeDefinition> attributes) {
    private static final Pattern TYPED_NAME = Pattern.compile("(?is)(.+):(string|integer|date)");

    /** {@code isRequired} tells whether the file must have a column of the schema that no option names. */
    public static ValueColumns selectColumns(ReadOptions options, Predicate<String> isRequired) {
        Predicate<String> isSelected =
                name -> !ColumnNames.containsName(options.ignoredColumns(), name) && isRequired.test(name);
        DatasetSchema schema = Objects.requireNonNullElse(options.schema(), DatasetSchema.createUnnamed(0));
        String label = options.labelColumn();
        if (label == null && schema.labelColumn() != null && isSelected.test(schema.labelColumn())) {
            label = schema.labelColumn();
        }
        Map<String, AttributeDefinition> listedAttributes = new LinkedHashMap<>();
        for (String argument : options.attributeColumns()) {
            AttributeDefinition attribute = parseAttribute(argument, schema);
            listedAttributes.put(DatasetSchema.normalizeName(attribute.name()), attribute);
        }
        List<AttributeDefinition> attributes = new ArrayList<>();
        for (AttributeDefinition stored : schema.attributeColumns()) {
            if (listedAttributes.remove(DatasetSchema.normalizeName(stored.name())) != null
                    || isSelected.test(stored.name())) {
                attributes.add(stored);
            }
        }
        attributes.addAll(listedAttributes.values());
        return new ValueColumns(label, attributes);
    }

    /** Returns the names of the attributes, and last that of the label. */
    public List<String> listNames() {
        return Stream.concat(attributes.stream().map(AttributeDefinition::name), Stream.ofNullable(label))
                .toList();
    }

    private static AttributeDefinition parseAttribute(String argument, DatasetSchema schema) {
        Matcher parts = TYPED_NAME.matcher(argument);
        if (!parts.matches()) {
            return new AttributeDefinition(argument.strip(), AttributeDefinition.Type.STRING);
        }
        AttributeDefinition attribute = new AttributeDefinition(
                parts.group(1).strip(),
                AttributeDefinition.Type.valueOf(parts.group(2).toUpperCase(Locale.ROOT)));
        AttributeDefinition stored = schema.findAttribute(attribute.name()).orElse(attribute);
        if (stored.type() != attribute.type()) {
            throw new IllegalArgumentException("--attribute-column is " + argument + ", but the dataset has " + stored);
        }
        return attribute;
    }
}
