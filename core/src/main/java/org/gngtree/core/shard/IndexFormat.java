package org.gngtree.core.shard;

import java.io.IOException;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.io.FileHeader;

/** The format versions of an index file. See journal/index-format-2.md. */
public enum IndexFormat {
    /** For builds that a release before 0.5.0 started. See {@link MonolithicIndex}. */
    MONOLITHIC(1),

    /** Independent parts and an {@link IndexDirectory}. See {@link IndexWriter}. */
    RELOCATABLE(2);

    private final int formatVersion;

    IndexFormat(int formatVersion) {
        this.formatVersion = formatVersion;
    }

    /** Returns whether a file has the attributes of its rows. */
    public boolean hasColumns() {
        return this == RELOCATABLE;
    }

    /** Returns the format that is closest to the version in the header. {@link FileHeader#checkFile} refuses an unknown version. */
    static IndexFormat readFormat(ByteSource source) throws IOException {
        return FileHeader.readHeader(source).formatVersion() < RELOCATABLE.formatVersion ? MONOLITHIC : RELOCATABLE;
    }

    FileHeader createHeader(String instanceId) {
        return new FileHeader("index", formatVersion, instanceId);
    }
}
