package org.gngtree.formats.parquet;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.DatasetSchema;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.jspecify.annotations.Nullable;

/**
 * Encodes an {@link ExportPart} as one row group of uncompressed, plain pages of version 1. The vectors of a page are thus one array of
 * little-endian float32, which is copied in bulk. Equal parts yield equal bytes. See journal/export.md.
 */
public final class ExportPartWriter {
    private static final int PAGE_BYTES = 1 << 20;

    /** A multiple of 8, for which a page of the longest strings has 4 MiB. */
    private static final int VALUE_PAGE_ROW_COUNT = 4096;

    /** Covers the id and the repetition levels of a row. */
    private static final int ROW_OVERHEAD_BYTES = 16;

    private final int rowCount;
    private final ByteArrayOutputStream file;
    private final List<SchemaElement> fields = new ArrayList<>();
    private final List<ColumnChunk> columnChunks = new ArrayList<>();

    private ExportPartWriter(ExportPart part) {
        rowCount = part.rows().getRowCount();
        file = new ByteArrayOutputStream(
                Math.toIntExact((long) rowCount * (part.rows().getDimension() * Float.BYTES + ROW_OVERHEAD_BYTES)
                        + (part.columns() == null ? 0 : part.columns().countBytes())));
        file.writeBytes(ExportPart.MAGIC);
    }

    public static byte[] encodePart(ExportPart part, ExportPart.Layout layout) throws IOException {
        ExportPartWriter writer = new ExportPartWriter(part);
        writer.fields.add(new SchemaElement("schema")
                .setNum_children(
                        ExportPart.FIXED_FIELD_COUNT + layout.valueColumns().size()));
        writer.writeIds(layout.idName(), part.rows().getIds());
        writer.writeVectors(layout.vectorName(), part.rows());
        StringBuilder storedFlags = new StringBuilder();
        for (AttributeDefinition definition : layout.valueColumns()) {
            AttributeColumn column = part.columns() == null
                    ? null
                    : part.columns().columns().get(DatasetSchema.normalizeName(definition.name()));
            storedFlags.append(column == null ? '0' : '1');
            writer.writeValues(new AttributeDefinition(layout.getFieldName(definition), definition.type()), column);
        }
        List<KeyValue> metadata = new ArrayList<>();
        metadata.add(new KeyValue(ExportPart.STORED_COLUMNS_KEY).setValue(storedFlags.toString()));
        if (layout.hasPandasMetadata()) {
            metadata.add(new KeyValue(PandasMetadata.KEY).setValue(PandasMetadata.describeLayout(layout)));
        }
        return writer.writeFooter(metadata);
    }

    private void writeIds(String name, long[] ids) throws IOException {
        fields.add(createField(name, FieldRepetitionType.REQUIRED).setType(Type.INT64));
        writeColumn(
                List.of(name),
                1,
                PAGE_BYTES / Long.BYTES,
                (firstRow, count) -> List.of(Buffers.encode(
                        count * Long.BYTES, buffer -> buffer.asLongBuffer().put(ids, firstRow, count))));
    }

    private void writeVectors(String name, RowBlock rows) throws IOException {
        int dimension = rows.getDimension();
        fields.add(createField(name, FieldRepetitionType.REQUIRED)
                .setNum_children(1)
                .setConverted_type(ConvertedType.LIST));
        fields.add(createField("list", FieldRepetitionType.REPEATED).setNum_children(1));
        fields.add(createField("element", FieldRepetitionType.REQUIRED).setType(Type.FLOAT));
        ByteArrayOutputStream rowLevels = new ByteArrayOutputStream();
        writeRun(rowLevels, 1, 0);
        writeRun(rowLevels, dimension - 1, 1);
        byte[] rowLevelBytes = rowLevels.toByteArray();
        writeColumn(
                List.of(name, "list", "element"),
                dimension,
                PAGE_BYTES / (dimension * Float.BYTES),
                (firstRow, count) -> {
                    byte[] repetitionLevels = Buffers.encode(count * rowLevelBytes.length, buffer -> {
                        while (buffer.hasRemaining()) {
                            buffer.put(rowLevelBytes);
                        }
                    });
                    ByteArrayOutputStream definitionLevels = new ByteArrayOutputStream();
                    writeRun(definitionLevels, count * dimension, 1);
                    return List.of(
                            encodeSize(repetitionLevels.length),
                            repetitionLevels,
                            encodeSize(definitionLevels.size()),
                            definitionLevels.toByteArray(),
                            Buffers.encode(
                                    count * dimension * Float.BYTES,
                                    buffer -> buffer.asFloatBuffer()
                                            .put(rows.getValues(), firstRow * dimension, count * dimension)));
                });
    }

    /** The definition levels of a page are one bit-packed run. {@code column} is null if all values are. */
    private void writeValues(AttributeDefinition definition, @Nullable AttributeColumn column) throws IOException {
        SchemaElement field = createField(definition.name(), FieldRepetitionType.OPTIONAL);
        fields.add(
                switch (definition.type()) {
                    case STRING -> field.setType(Type.BYTE_ARRAY).setConverted_type(ConvertedType.UTF8);
                    case INTEGER -> field.setType(Type.INT64);
                    case DATE -> field.setType(Type.INT32).setConverted_type(ConvertedType.DATE);
                });
        writeColumn(List.of(definition.name()), 1, VALUE_PAGE_ROW_COUNT, (firstRow, count) -> {
            int textSize = column != null && column.type() == AttributeType.STRING
                    ? column.offsets()[firstRow + count] - column.offsets()[firstRow]
                    : 0;
            ByteBuffer values =
                    ByteBuffer.allocate(count * Long.BYTES + textSize).order(ByteOrder.LITTLE_ENDIAN);
            byte[] presenceBits = new byte[Math.ceilDiv(count, Byte.SIZE)];
            for (int index = 0; column != null && index < count; index++) {
                if (column.isNull(firstRow + index)) {
                    continue;
                }
                presenceBits[index / Byte.SIZE] |= (byte) (1 << (index % Byte.SIZE));
                if (column.type() == AttributeType.DATE) {
                    values.putInt((int) column.numbers()[firstRow + index]);
                } else {
                    column.writeValue(firstRow + index, values);
                }
            }
            ByteArrayOutputStream levels = new ByteArrayOutputStream();
            writeVarint(levels, presenceBits.length << 1 | 1);
            levels.writeBytes(presenceBits);
            return List.of(
                    encodeSize(levels.size()), levels.toByteArray(), Arrays.copyOf(values.array(), values.position()));
        });
    }

    /** Writes the pages of the last field. {@code pageEncoder} returns the sections of a page from its first row and its row count. */
    private void writeColumn(
            List<String> path,
            int valuesPerRow,
            int pageRowCount,
            BiFunction<Integer, Integer, List<byte[]>> pageEncoder)
            throws IOException {
        int startOffset = file.size();
        for (int firstRow = 0; firstRow < rowCount; firstRow += pageRowCount) {
            int count = Math.min(pageRowCount, rowCount - firstRow);
            List<byte[]> sections = pageEncoder.apply(firstRow, count);
            int size = sections.stream().mapToInt(section -> section.length).sum();
            Util.writePageHeader(
                    new PageHeader(PageType.DATA_PAGE, size, size)
                            .setData_page_header(new DataPageHeader(
                                    count * valuesPerRow, Encoding.PLAIN, Encoding.RLE, Encoding.RLE)),
                    file);
            sections.forEach(file::writeBytes);
        }
        int size = file.size() - startOffset;
        columnChunks.add(new ColumnChunk(0)
                .setMeta_data(new ColumnMetaData(
                        fields.getLast().getType(),
                        List.of(Encoding.PLAIN, Encoding.RLE),
                        path,
                        CompressionCodec.UNCOMPRESSED,
                        (long) rowCount * valuesPerRow,
                        size,
                        size,
                        startOffset)));
    }

    private byte[] writeFooter(List<KeyValue> metadata) throws IOException {
        int startOffset = file.size();
        Util.writeFileMetaData(
                new FileMetaData(
                                1,
                                fields,
                                rowCount,
                                List.of(new RowGroup(columnChunks, startOffset - ExportPart.MAGIC.length, rowCount)))
                        .setKey_value_metadata(metadata)
                        .setCreated_by("gngtree"),
                file);
        file.writeBytes(encodeSize(file.size() - startOffset));
        file.writeBytes(ExportPart.MAGIC);
        return file.toByteArray();
    }

    private static SchemaElement createField(String name, FieldRepetitionType repetition) {
        return new SchemaElement(name).setRepetition_type(repetition);
    }

    private static byte[] encodeSize(int size) {
        return Buffers.encode(Integer.BYTES, buffer -> buffer.putInt(size));
    }

    /** Writes a run of the RLE hybrid encoding with a bit width of 1, unless it is empty. */
    private static void writeRun(ByteArrayOutputStream output, int length, int level) {
        if (length > 0) {
            writeVarint(output, length << 1);
            output.write(level);
        }
    }

    private static void writeVarint(ByteArrayOutputStream output, int value) {
        int remaining = value;
        for (; remaining >= 0x80; remaining >>>= 7) {
            output.write(remaining | 0x80);
        }
        output.write(remaining);
    }
}
