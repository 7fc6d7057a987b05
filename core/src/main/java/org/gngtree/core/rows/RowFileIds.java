package org.gngtree.core.rows;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.io.SectionReader;
import org.gngtree.core.shard.IdColumn;
import org.gngtree.core.shard.ShardShape;

/** Reads the ids of a possibly damaged file of {@link RowFileFormat#WITH_IDS}, one block at a time. Not thread-safe. */
public final class RowFileIds {
    /** The result of {@link #readId} for a row whose block of ids is corrupt or truncated. */
    public static final long UNKNOWN_ID = -1;

    private final ByteSource source;
    private final RowFileLayout layout;
    private final BlockLayout section;
    private final RecordReader records = new RecordReader();
    private final long[] loadedIds;
    private int loadedFirstRow = -1;
    private boolean hasUnknownIds;

    /** @throws CorruptDataException if the first frame is damaged, or the file has another format */
    public RowFileIds(ByteSource source, String instanceId) throws IOException {
        this.source = source;
        SectionReader reader = SectionReader.openDamaged(source, RowFileFormat.WITH_IDS.createHeader(instanceId));
        layout = RowFileLayout.fromBytes(reader.readFrame());
        RowFile.skipRowSections(reader, layout.shape());
        section = layout.skipIdSection(reader);
        loadedIds = new long[section.getBlockRecordCount()];
    }

    public ShardShape getShape() {
        return layout.shape();
    }

    /** Returns the id of the row at index {@code row}, or {@link #UNKNOWN_ID}. */
    public long readId(int row) {
        int firstRow = row - row % loadedIds.length;
        if (firstRow != loadedFirstRow) {
            loadBlock(firstRow, Math.min(loadedIds.length, section.recordCount() - firstRow));
            loadedFirstRow = firstRow;
        }
        return loadedIds[row - firstRow];
    }

    /** Returns whether {@link #readId} has returned {@link #UNKNOWN_ID}. */
    public boolean hasUnknownIds() {
        return hasUnknownIds;
    }

    private void loadBlock(int firstRow, int rowCount) {
        try {
            records.loadRecords(source, section, firstRow, firstRow + rowCount);
            for (int index = 0; index < rowCount; index++) {
                int offset = records.locateRecord(firstRow + index);
                loadedIds[index] =
                        layout.minId() + IdColumn.decodeDifference(records.getBytes(), offset, section.recordSize());
            }
        } catch (CorruptDataException error) {
            Arrays.fill(loadedIds, UNKNOWN_ID);
            hasUnknownIds = true;
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
