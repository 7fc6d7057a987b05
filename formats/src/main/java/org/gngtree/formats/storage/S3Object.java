package org.gngtree.formats.storage;

import java.nio.channels.SeekableByteChannel;

/** One revision of an object. Every read is conditional on the entity tag. */
record S3Object(S3Client client, String location, long size, String entityTag) implements InputFile {

    private static final int MAX_REQUEST_BYTES = 8 << 20;

    @Override
    public String getLocation() {
        return location;
    }

    @Override
    public String getAbsoluteLocation() {
        return location;
    }

    @Override
    public String getRevision() {
        return size + " bytes, entity tag " + entityTag.replace("\"", "");
    }

    @Override
    public boolean isUnchanged() {
        return true;
    }

    @Override
    public SeekableByteChannel openChannel() {
        return new RangeChannel(
                size, MAX_REQUEST_BYTES, (position, byteCount) -> client.readRange(this, position, byteCount));
    }
}
