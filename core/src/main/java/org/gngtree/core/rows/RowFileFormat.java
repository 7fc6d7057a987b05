package org.gngtree.core.rows;

import java.io.IOException;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.io.FileHeader;

/** The format versions of a {@link RowFile}. The catalog stores their names. */
public enum RowFileFormat {
    /** For local indexes, which have no chunks to restore, and for builds that a release before 0.4.0 started. */
    WITHOUT_IDS(1),

    /** Adds the {@link RowFileIds}, so that a lost chunk can be restored without the index file. */
    WITH_IDS(2);

    private final int formatVersion;

    RowFileFormat(int formatVersion) {
        this.formatVersion = formatVersion;
    }

    /** Returns the format that is closest to the version in the header. {@link FileHeader#checkFile} refuses an unknown version. */
    public static RowFileFormat readFormat(ByteSource source) throws IOException {
        return FileHeader.readHeader(source).formatVersion() < WITH_IDS.formatVersion ? WITHOUT_IDS : WITH_IDS;
    }

    FileHeader createHeader(String instanceId) {
        return new FileHeader("rows", formatVersion, instanceId);
    }
}
