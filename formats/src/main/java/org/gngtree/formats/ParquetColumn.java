package org.gngtree.formats;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.LayerKind;
import dev.hardwood.schema.ColumnSchema;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.function.DoubleConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** A cursor over the records of one Parquet column of scalars or lists. */
final class ParquetColumn implements AutoCloseable {
    private final ColumnReader reader;
    private final ColumnSchema schema;
    private int recordIndex;
    private int recordCount;
    private int @Nullable [] listOffsets;
    private IntPredicate isNull = _ -> false;
    private IntToDoubleFunction numbers = _ -> Double.NaN;
    private byte @Nullable [][] binaries;

    ParquetColumn(ColumnReader reader) {
        this.reader = reader;
        schema = reader.getColumnSchema();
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

    boolean fitsFloat32() {
        return schema.type() == PhysicalType.FLOAT || schema.logicalType() instanceof LogicalType.Float16Type;
    }

    String getName() {
        return schema.fieldPath().topLevelName();
    }

    /** Moves to the next record, or returns false at the end. */
    boolean advanceRecord() {
        if (++recordIndex < recordCount) {
            return true;
        }
        if (!reader.nextBatch()) {
            return false;
        }
        recordIndex = 0;
        recordCount = reader.getRecordCount();
        isNull = reader.getLeafValidity()::isNull;
        for (int layer = 0; layer < reader.getLayerCount(); layer++) {
            if (reader.getLayerKind(layer) == LayerKind.REPEATED) {
                listOffsets = reader.getLayerOffsets(layer);
            }
        }
        if (schema.type() == PhysicalType.BYTE_ARRAY || schema.logicalType() instanceof LogicalType.UuidType) {
            binaries = reader.getBinaries();
        } else {
            numbers = getBatchNumbers();
        }
        return true;
    }

    /** Passes the record's numbers to {@code consumer}, and returns false if one is null. A null list is empty. */
    boolean readNumbers(DoubleConsumer consumer) {
        int[] offsets = listOffsets;
        int end = offsets == null ? recordIndex + 1 : offsets[recordIndex + 1];
        for (int index = offsets == null ? recordIndex : offsets[recordIndex]; index < end; index++) {
            if (isNull.test(index)) {
                return false;
            }
            consumer.accept(numbers.applyAsDouble(index));
        }
        return true;
    }

    @Nullable
    String readLabel() throws CharacterCodingException {
        if (isNull.test(recordIndex)) {
            return null;
        }
        if (binaries != null) {
            ByteBuffer bytes = ByteBuffer.wrap(binaries[recordIndex]);
            return schema.type() == PhysicalType.BYTE_ARRAY
                    ? StandardCharsets.UTF_8.newDecoder().decode(bytes).toString()
                    : new UUID(bytes.getLong(), bytes.getLong()).toString();
        }
        if (schema.type() == PhysicalType.INT32) {
            return String.valueOf((long) numbers.applyAsDouble(recordIndex));
        }
        long value = reader.getLongs()[recordIndex];
        return isUnsigned() ? Long.toUnsignedString(value) : Long.toString(value);
    }

    @Override
    public void close() {
        reader.close();
    }

    private boolean isUnsigned() {
        return schema.logicalType() instanceof LogicalType.IntType type && !type.isSigned();
    }

    private IntToDoubleFunction getBatchNumbers() {
        boolean isUnsigned = isUnsigned();
        return switch (schema.type()) {
            case FLOAT -> {
                float[] values = reader.getFloats();
                yield index -> values[index];
            }
            case DOUBLE -> {
                double[] values = reader.getDoubles();
                yield index -> values[index];
            }
            case INT32 -> {
                int[] values = reader.getInts();
                yield index -> isUnsigned ? (double) Integer.toUnsignedLong(values[index]) : values[index];
            }
            case INT64 -> {
                long[] values = reader.getLongs();
                yield index -> isUnsigned ? ElementType.convertUnsigned(values[index]) : (double) values[index];
            }
            default -> {
                ByteBuffer values = ByteBuffer.wrap(reader.getBinaryValues()).order(ByteOrder.LITTLE_ENDIAN);
                int[] offsets = reader.getBinaryOffsets();
                yield index -> Float.float16ToFloat(values.getShort(offsets[index]));
            }
        };
    }
}
