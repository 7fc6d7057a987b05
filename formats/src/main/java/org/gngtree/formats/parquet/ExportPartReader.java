package org.gngtree.formats.parquet;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.nio.LongBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.DatasetSchema;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.RowBatch;
import org.jspecify.annotations.Nullable;

/** Decodes the bytes of {@link ExportPartWriter} on the calling thread. It reads no other Parquet file, so the caller checks a digest first. */
public final class ExportPartReader {
    private final byte[] file;
    private final FileMetaData footer;
    private final int rowCount;

    private ExportPartReader(byte[] file, int rowCount) throws IOException {
        this.file = file;
        this.rowCount = rowCount;
        int footerEnd = file.length - ExportPart.MAGIC.length - Integer.BYTES;
        int footerSize = Buffers.wrap(file).getInt(footerEnd);
        footer = Util.readFileMetaData(new ByteArrayInputStream(file, footerEnd - footerSize, footerSize));
        checkLayout(
                footer.getNum_rows() == rowCount && footer.getRow_groupsSize() == 1,
                "has another row count or several row groups");
    }

    /**
     * Returns the {@code rowCount} rows of a dataset with {@code schema}.
     *
     * @throws InvalidVectorFileException if the file {@code name} has another layout, or a value that no import accepts
     */
    public static ExportPart decodePart(String name, byte[] file, DatasetSchema schema, int rowCount)
            throws InvalidVectorFileException {
        try {
            ExportPartReader reader = new ExportPartReader(file, rowCount);
            return new ExportPart(reader.readRows(schema.dimension()), reader.readColumns(schema));
        } catch (IOException | RuntimeException exception) {
            throw new InvalidVectorFileException(
                    name, "is not a part as 'gngtree dataset export' writes it (" + exception.getMessage() + ")");
        }
    }

    private RowBlock readRows(int dimension) throws IOException {
        checkLayout((long) rowCount * dimension * Float.BYTES < file.length, "is too short");
        RowBlock rows = new RowBlock(dimension, rowCount);
        rows.reserveRows(rowCount);
        LongBuffer ids = LongBuffer.wrap(rows.getIds());
        readPages(0, Type.INT64, 1, (page, _) -> ids.put(page.asLongBuffer()));
        FloatBuffer values = FloatBuffer.wrap(rows.getValues());
        readPages(
                1,
                Type.FLOAT,
                dimension,
                (page, _) -> values.put(skipLevels(skipLevels(page)).asFloatBuffer()));
        checkLayout(ids.position() == rowCount && values.position() == rowCount * dimension, "lacks ids or vectors");
        checkLayout(RowBatch.areFinite(rows.getValues(), 0, rowCount * dimension), "has a value that is not finite");
        return rows;
    }

    private @Nullable ColumnSet readColumns(DatasetSchema schema) throws IOException {
        KeyValue storedFlags = footer.getKey_value_metadata().getFirst();
        checkLayout(
                storedFlags.getKey().equals(ExportPart.STORED_COLUMNS_KEY), "lacks " + ExportPart.STORED_COLUMNS_KEY);
        String flags = storedFlags.getValue();
        List<AttributeDefinition> definitions = ExportPart.Layout.fromSchema(
                        schema, flags.length() > schema.attributeColumns().size())
                .valueColumns();
        checkLayout(flags.length() == definitions.size(), "has other columns than the manifest");
        Map<String, AttributeColumn> columns = new HashMap<>();
        for (int index = 0; index < definitions.size(); index++) {
            if (flags.charAt(index) == '1') {
                AttributeDefinition definition = definitions.get(index);
                columns.put(
                        DatasetSchema.normalizeName(definition.name()),
                        readValues(
                                ExportPart.FIXED_FIELD_COUNT + index,
                                AttributeType.valueOf(definition.type().name())));
            }
        }
        return columns.isEmpty() ? null : ColumnSet.fromColumns(columns);
    }

    private AttributeColumn readValues(int columnIndex, AttributeType type) throws IOException {
        ColumnBuilder builder = new ColumnBuilder(type);
        Type physicalType = switch (type) {
            case STRING -> Type.BYTE_ARRAY;
            case INTEGER -> Type.INT64;
            case DATE -> Type.INT32;
        };
        readPages(columnIndex, physicalType, 1, (page, count) -> {
            int bitsOffset = skipLevels(page).position() - Math.ceilDiv(count, Byte.SIZE);
            for (int index = 0; index < count; index++) {
                if (((page.get(bitsOffset + index / Byte.SIZE) >> (index % Byte.SIZE)) & 1) == 0) {
                    builder.addNull();
                    continue;
                }
                switch (type) {
                    case STRING -> {
                        int size = page.getInt();
                        builder.addText(new String(file, page.position(), size, StandardCharsets.UTF_8));
                        page.position(page.position() + size);
                    }
                    case INTEGER -> builder.addInteger(page.getLong());
                    case DATE -> builder.addDate(page.getInt());
                }
            }
        });
        return builder.buildColumn();
    }

    /** Passes each page and its value count to {@code consumer}. Positions in the page are those of the file. */
    private void readPages(int columnIndex, Type type, int valuesPerRow, ObjIntConsumer<ByteBuffer> consumer)
            throws IOException {
        ColumnMetaData column =
                footer.getRow_groups().getFirst().getColumns().get(columnIndex).getMeta_data();
        checkLayout(
                column.getType() == type && column.getCodec() == CompressionCodec.UNCOMPRESSED,
                "has another type or codec in column " + columnIndex);
        ByteArrayInputStream input = new ByteArrayInputStream(file);
        input.skipNBytes(column.getData_page_offset());
        for (long remainingCount = (long) rowCount * valuesPerRow; remainingCount > 0; ) {
            PageHeader header = Util.readPageHeader(input);
            DataPageHeader page = header.getData_page_header();
            checkLayout(
                    header.isSetData_page_header()
                            && page.getEncoding() == Encoding.PLAIN
                            && page.getNum_values() > 0
                            && page.getNum_values() <= remainingCount,
                    "has another kind of page in column " + columnIndex);
            int offset = file.length - input.available();
            consumer.accept(
                    Buffers.wrap(file).position(offset).limit(offset + header.getCompressed_page_size()),
                    page.getNum_values());
            input.skipNBytes(header.getCompressed_page_size());
            remainingCount -= page.getNum_values();
        }
    }

    private static ByteBuffer skipLevels(ByteBuffer page) {
        int size = page.getInt();
        return page.position(page.position() + size);
    }

    private static void checkLayout(boolean condition, String violation) throws IOException {
        if (!condition) {
            throw new IOException("it " + violation);
        }
    }
}
