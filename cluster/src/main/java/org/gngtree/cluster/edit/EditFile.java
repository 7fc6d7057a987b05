package org.gngtree.cluster.edit;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.io.Checksums;
import org.gngtree.core.io.FileHeader;
import org.gngtree.core.io.SectionReader;
import org.gngtree.core.io.SectionWriter;
import org.gngtree.core.kernel.Hashes;
import org.jspecify.annotations.Nullable;

/** The immutable file of one {@link Edit}: the header, and one frame with its sections in the order of their commits. */
public record EditFile(String name, byte[] contents) {
    private static final String FORMAT_NAME = "edit";
    private static final int VERSION_SECTIONS = 2;

    /** Stands for the column count of a deletion. */
    private static final int DELETION_MARKER = -1;

    /** Stands in the place of the column count, which then follows the scope. Needs feature level 2. */
    private static final int SCOPE_MARKER = -2;

    /** Likewise precedes the {@link EditScope#gapStartIds}, after the rest of a scope. */
    private static final int GAP_MARKER = -3;

    /**
     * Encodes the file of import {@code ownerId} for the dataset with {@code datasetKey}; see {@link BlobNames#getEditName}. A section is
     * int64 origin, int64 revision, its ids, and int8 column count. A correction continues with its pending ids, and per column with the key,
     * uint8 type, uint8 presence and the value as text. A scope is its marker, its file ids, and int64 hashes after their int32 count.
     * Ids follow their int32 size; all has the form of {@link DataOutputStream}.
     */
    public static EditFile encodeSections(long ownerId, String datasetKey, List<EditSection> sections) {
        try {
            ByteArrayOutputStream buffer = new ByteArrayOutputStream();
            for (EditSection section : sections) {
                writeSection(new DataOutputStream(buffer), section);
            }
            byte[] frame = buffer.toByteArray();
            boolean hasValues = sections.stream()
                    .anyMatch(section -> section.correction() != null
                            && !section.correction().values().isEmpty());
            String name = BlobNames.getEditName(
                    ownerId,
                    hasValues,
                    datasetKey,
                    Hashes.combine(frame.length, Checksums.computeCrc(frame, 0, frame.length)));
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            new SectionWriter(output, createHeader(name)).writeFrame(frame);
            return new EditFile(name, output.toByteArray());
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Returns the ids that {@code sections} delete. */
    public static IdSet uniteDeletedIds(List<EditSection> sections) {
        return IdSet.uniteSets(sections.stream()
                .filter(section -> section.correction() == null)
                .map(EditSection::ids)
                .toList());
    }

    public List<EditSection> decodeSections() {
        try {
            SectionReader reader = new SectionReader(new ArrayByteSource(contents), createHeader(name));
            DataInputStream input = new DataInputStream(new ByteArrayInputStream(reader.readFrame()));
            reader.checkEndOfFile();
            List<EditSection> sections = new ArrayList<>();
            while (input.available() > 0) {
                sections.add(readSection(input));
            }
            return sections;
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static void writeSection(DataOutputStream output, EditSection section) throws IOException {
        output.writeLong(section.originId());
        output.writeLong(section.revision());
        writeIds(output, section.ids());
        if (!section.scope().isEmpty()) {
            output.writeByte(SCOPE_MARKER);
            writeIds(output, section.scope().missedFileIds());
            output.writeInt(section.scope().contentHashes().size());
            for (long hash : section.scope().contentHashes()) {
                output.writeLong(hash);
            }
        }
        if (!section.scope().gapStartIds().isEmpty()) {
            output.writeByte(GAP_MARKER);
            writeIds(output, section.scope().gapStartIds());
        }
        EditSection.Correction correction = section.correction();
        output.writeByte(
                correction == null ? DELETION_MARKER : correction.values().size());
        if (correction != null) {
            writeIds(output, correction.pendingIds());
            for (Map.Entry<String, AttributeColumn> column : correction.values().entrySet()) {
                Object value = column.getValue().getValue(0);
                output.writeUTF(column.getKey());
                output.writeByte(column.getValue().type().toCode());
                output.writeBoolean(value != null);
                output.writeUTF(Objects.toString(value, ""));
            }
        }
    }

    private static EditSection readSection(DataInputStream input) throws IOException {
        long originId = input.readLong();
        long revision = input.readLong();
        IdSet ids = readIds(input);
        int columnCount = input.readByte();
        EditScope scope = EditScope.NONE;
        if (columnCount == SCOPE_MARKER) {
            scope = new EditScope(readIds(input), new TreeSet<>(), IdSet.fromIds());
            for (int count = input.readInt(); count > 0; count--) {
                scope.contentHashes().add(input.readLong());
            }
            columnCount = input.readByte();
        }
        if (columnCount == GAP_MARKER) {
            scope = new EditScope(scope.missedFileIds(), scope.contentHashes(), readIds(input));
            columnCount = input.readByte();
        }
        return new EditSection(originId, revision, ids, readCorrection(input, columnCount), scope);
    }

    private static EditSection.@Nullable Correction readCorrection(DataInputStream input, int columnCount)
            throws IOException {
        if (columnCount == DELETION_MARKER) {
            return null;
        }
        IdSet pendingIds = readIds(input);
        SortedMap<String, AttributeColumn> values = new TreeMap<>();
        for (int index = 0; index < columnCount; index++) {
            String key = input.readUTF();
            ColumnBuilder value = new ColumnBuilder(AttributeType.fromCode(input.readByte()));
            boolean isPresent = input.readBoolean();
            String text = input.readUTF();
            value.addValue(isPresent ? text : null);
            values.put(key, value.buildColumn());
        }
        return new EditSection.Correction(pendingIds, values);
    }

    private static void writeIds(DataOutputStream output, IdSet ids) throws IOException {
        byte[] bytes = ids.toBytes();
        output.writeInt(bytes.length);
        output.write(bytes);
    }

    private static IdSet readIds(DataInputStream input) throws IOException {
        return IdSet.fromBytes(input.readNBytes(input.readInt()));
    }

    private static FileHeader createHeader(String name) {
        return new FileHeader(FORMAT_NAME, VERSION_SECTIONS, name);
    }
}
