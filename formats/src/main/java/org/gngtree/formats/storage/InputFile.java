package org.gngtree.formats.storage;

import java.io.IOException;
import java.nio.channels.SeekableByteChannel;

/** A local file or an S3 object, as it was when it was listed. */
public interface InputFile {
    /** Returns the path or {@code s3://} URL as the user would write it. */
    String getLocation();

    /** Returns the location in a form that does not depend on the working directory. */
    String getAbsoluteLocation();

    /** Returns the absolute location without symbolic links. */
    default String getRealLocation() {
        return getAbsoluteLocation();
    }

    /** Returns a text that changes with the contents: the size, the modification time or entity tag, and the target of links. */
    String getRevision();

    /** Like {@link #getRevision}, but equal on all workers, wherever they mount the file. */
    default String getPortableRevision() {
        return getRevision();
    }

    /** Returns whether this is the file whose {@link #getRevision} was {@code revision}, possibly on another machine. */
    default boolean hasRevision(String revision) {
        return getRevision().equals(revision);
    }

    /** Returns whether all reads so far have seen the revision that {@link #getRevision} returns. */
    boolean isUnchanged() throws IOException;

    /** Opens a read-only channel. */
    SeekableByteChannel openChannel() throws IOException;
}
