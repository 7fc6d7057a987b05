package org.gngtree.formats.parquet;

import dev.hardwood.internal.reader.Page;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.EnumSet;
import java.util.UUID;
import java.util.function.DoubleConsumer;
import org.gngtree.formats.matrix.ElementType;
import org.gngtree.formats.reader.AttributeValues;
import org.jspecify.annotations.Nullable;

/** A cursor over the records of one Parquet column of scalars or lists, in one row group. */
final class ParquetColumn {
    private static final Page EMPTY_PAGE = new Page.IntPage(new int[0], null, null, 0, 0);

    /** The timestamps of Spark and Hive, INT96, are the nanoseconds of the day and the Julian day. */
    private static final long EPOCH_JULIAN_DAY = 2_440_588;

    private final String name;
    private final ColumnSchema schema;
    private final int elementLevel;
    private final ParquetPages pages;
    private final @Nullable ZoneId zone;
    private final boolean isUnsigned;
    private Page page = EMPTY_PAGE;
    private int valueIndex;

    /** {@code elementLevel} is the definition level from which a list has an element, and 0 for a column of scalars. */
    ParquetColumn(String name, ColumnSchema schema, int elementLevel, @Nullable ZoneId zone, ParquetPages pages) {
        this.name = name;
        this.schema = schema;
        this.elementLevel = elementLevel;
        this.zone = zone;
        this.pages = pages;
        isUnsigned = schema.logicalType() instanceof LogicalType.IntType type && !type.isSigned();
    }

    /** Excludes decimals, dates and times, whose stored integers are not their values. */
    static boolean isNumeric(ColumnSchema schema) {
        return switch (schema.type()) {
            case FLOAT, DOUBLE -> true;
            case INT32, INT64 -> schema.logicalType() == null || schema.logicalType() instanceof LogicalType.IntType;
            default -> schema.logicalType() instanceof LogicalType.Float16Type;
        };
    }

    static boolean isLabel(ColumnSchema schema) {
        return schema.maxRepetitionLevel() == 0
                && switch (schema.type()) {
                    case INT32, INT64 -> isNumeric(schema);
                    case BYTE_ARRAY -> !(schema.logicalType() instanceof LogicalType.DecimalType);
                    default -> schema.logicalType() instanceof LogicalType.UuidType;
                };
    }

    static boolean isAttribute(ColumnSchema schema) {
        return isLabel(schema)
                || (schema.maxRepetitionLevel() == 0
                        && (findTimeUnit(schema) != null
                                || schema.logicalType() instanceof LogicalType.NullType
                                || EnumSet.of(
                                                PhysicalType.FLOAT,
                                                PhysicalType.DOUBLE,
                                                PhysicalType.BOOLEAN,
                                                PhysicalType.INT96)
                                        .contains(schema.type())));
    }

    /** Returns whether the column holds timestamps in UTC, rather than local ones. */
    static boolean hasZone(ColumnSchema schema) {
        return schema.type() == PhysicalType.INT96
                || (schema.logicalType() instanceof LogicalType.TimestampType type && type.isAdjustedToUTC());
    }

    private static @Nullable ChronoUnit findTimeUnit(ColumnSchema schema) {
        return switch (schema.logicalType()) {
            case LogicalType.DateType _ -> ChronoUnit.DAYS;
            case LogicalType.TimestampType type ->
                ChronoUnit.valueOf(type.unit().name());
            case null, default -> null;
        };
    }

    static boolean fitsFloat32(ColumnSchema schema) {
        return schema.type() == PhysicalType.FLOAT || schema.logicalType() instanceof LogicalType.Float16Type;
    }

    String getName() {
        return name;
    }

    /** Passes the next record's numbers to {@code consumer}, and returns false if one of them or their list is null. */
    boolean readNumbers(DoubleConsumer consumer) throws IOException {
        requireValue();
        do {
            if (!page.isNull(valueIndex)) {
                consumer.accept(getNumber());
            } else if (page.definitionLevels()[valueIndex] != elementLevel - 1) {
                return false;
            }
            valueIndex++;
        } while (elementLevel > 0 && hasValue() && continuesRecord());
        return true;
    }

    /** Returns the next record's label or attribute. Throws {@link java.nio.charset.CharacterCodingException} unless it is UTF-8. */
    @Nullable
    Object readScalar() throws IOException {
        requireValue();
        int index = valueIndex++;
        if (page.isNull(index)) {
            return null;
        }
        ChronoUnit timeUnit = findTimeUnit(schema);
        if (timeUnit != null) {
            return AttributeValues.convertTime(
                    page instanceof Page.IntPage days ? days.get(index) : ((Page.LongPage) page).get(index),
                    timeUnit,
                    zone);
        }
        if (schema.type() == PhysicalType.INT96) {
            ByteBuffer bytes =
                    ByteBuffer.wrap(((Page.ByteArrayPage) page).get(index)).order(ByteOrder.LITTLE_ENDIAN);
            Instant time = Instant.EPOCH.plusNanos(bytes.getLong());
            return AttributeValues.convertTime(time.plus(bytes.getInt() - EPOCH_JULIAN_DAY, ChronoUnit.DAYS), zone);
        }
        return switch (page) {
            case Page.IntPage values ->
                isUnsigned ? Integer.toUnsignedLong(values.get(index)) : (long) values.get(index);
            case Page.LongPage values when isUnsigned -> new BigInteger(Long.toUnsignedString(values.get(index)));
            case Page.LongPage values -> values.get(index);
            case Page.FloatPage values -> values.get(index);
            case Page.DoublePage values -> values.get(index);
            case Page.BooleanPage values -> values.get(index);
            default -> {
                ByteBuffer bytes = ByteBuffer.wrap(((Page.ByteArrayPage) page).get(index));
                yield schema.type() == PhysicalType.BYTE_ARRAY
                        ? StandardCharsets.UTF_8.newDecoder().decode(bytes).toString()
                        : new UUID(bytes.getLong(), bytes.getLong()).toString();
            }
        };
    }

    /** Checks that no value follows the last row of the row group, which would otherwise be omitted. */
    void checkEnd(boolean isLastRow) throws IOException {
        if (isLastRow && hasValue()) {
            throw new IOException("column '" + getName() + "' has more rows than its row group");
        }
    }

    private void requireValue() throws IOException {
        if (!hasValue()) {
            throw new IOException("column '" + getName() + "' has fewer rows than its row group");
        }
    }

    private boolean hasValue() throws IOException {
        while (valueIndex == page.size() && pages.hasPage()) {
            page = EMPTY_PAGE;
            valueIndex = 0;
            page = pages.readPage();
        }
        return valueIndex < page.size();
    }

    private boolean continuesRecord() {
        int[] levels = page.repetitionLevels();
        return levels != null && levels[valueIndex] > 0;
    }

    private double getNumber() {
        return switch (page) {
            case Page.FloatPage values -> values.get(valueIndex);
            case Page.DoublePage values -> values.get(valueIndex);
            case Page.IntPage values ->
                isUnsigned ? (double) Integer.toUnsignedLong(values.get(valueIndex)) : values.get(valueIndex);
            case Page.LongPage values ->
                isUnsigned ? ElementType.convertUnsigned(values.get(valueIndex)) : (double) values.get(valueIndex);
            default ->
                Float.float16ToFloat(ByteBuffer.wrap(((Page.ByteArrayPage) page).get(valueIndex))
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .getShort());
        };
    }
}
