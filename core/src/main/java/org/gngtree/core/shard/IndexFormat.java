package org.gngtree.core.shard;

import java.io.IOException;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.io.FileHeader;

/** The format versions of an index file. See journal/index-format-2.md. */
public enum IndexFormat {
    /** For builds that a release before 0.5.0 started. See {@link MonolithicIndex}. */
    MONOLITHIC(1),

    /** Independent parts and an {@link IndexDirectory}. See {@link IndexWriter}. */
    RELOCATABLE(2),

    /** Adds a byte per row that makes boxes selective without exact cells. See journal/standby-filters.md. */
    AXIS_ERRORS(3);

    private final int formatVersion;

    IndexFormat(int formatVersion) {
        this.formatVersion = formatVersion;
    }

    /** Returns whether a file has the attributes of its rows. */
    public boolean hasColumns() {
        return this != MONOLITHIC;
    }

    /** Returns the format that is closest to the version in the header. {@link FileHeader#checkFile} refuses an unknown version. */
    static IndexFormat readFormat(ByteSource source) throws IOException {
        return findClosestFormat(FileHeader.readHeader(source).formatVersion());
    }

    static IndexFormat findClosestFormat(int formatVersion) {
        return values()[Math.clamp(formatVersion, 1, values().length) - 1];
    }

    /** Returns the version in the file's header, which is also that of its {@link ShardSummary}. */
    int getFormatVersion() {
        return formatVersion;
    }

    FileHeader createHeader(String instanceId) {
        return new FileHeader("index", formatVersion, instanceId);
    }
}
