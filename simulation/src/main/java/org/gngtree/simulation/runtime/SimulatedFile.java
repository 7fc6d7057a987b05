package org.gngtree.simulation.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gngtree.core.data.CorruptDataException;

/** The contents of one file, of which a prefix is durable. */
public final class SimulatedFile {
    private byte[] bytes = new byte[0];
    private int size;
    private int syncedSize;
    private boolean damaged;
    private boolean failsMappedReads;
    private long unreadablePosition = -1;

    public int getSize() {
        return size;
    }

    public byte[] getContents() {
        return Arrays.copyOf(bytes, size);
    }

    /** Returns whether an injected corruption or truncation changed the contents. */
    public boolean isDamaged() {
        return damaged;
    }

    /** Flips one bit, overwrites a range with zeros, or truncates. Open readers see the change. */
    public void damageContents(SimulationRandom random) {
        if (size == 0) {
            return;
        }
        damaged = true;
        int position = random.nextInt(size);
        switch (random.nextInt(3)) {
            case 0 -> bytes[position] = (byte) (bytes[position] ^ (1 << random.nextInt(Byte.SIZE)));
            case 1 -> {
                byte original = bytes[position];
                Arrays.fill(bytes, position, Math.min(size, position + 512), (byte) 0);
                bytes[position] = (byte) ~original;
            }
            default -> truncateContents(position);
        }
    }

    /** Overwrites the whole file with {@code contents}. */
    public void replaceContents(byte[] contents) {
        damaged = true;
        bytes = contents.clone();
        size = contents.length;
        syncedSize = size;
    }

    /** Inverts the byte at {@code position}. */
    public void invertByte(int position) {
        damaged = true;
        bytes[position] = (byte) ~bytes[position];
    }

    /** Cuts the file off after {@code newSize} bytes, which must be fewer than it has. */
    public void truncateContents(int newSize) {
        damaged = true;
        size = newSize;
        syncedSize = Math.min(syncedSize, size);
    }

    /** Makes every read that includes {@code position} fail, or none if it is -1. */
    public void setUnreadablePosition(long position) {
        unreadablePosition = position;
    }

    /** Makes the disk fail every page fault in a memory mapping of this file. */
    public void failMappedReads() {
        failsMappedReads = true;
    }

    /** Throws what the JVM throws for a failed page fault. */
    void checkMappedRead() {
        if (failsMappedReads) {
            throw new InternalError("a fault occurred in an unsafe memory access operation");
        }
    }

    void appendBytes(ByteBuffer source, int length) {
        if (size + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + length, bytes.length * 2));
        }
        source.get(bytes, size, length);
        size += length;
    }

    void readFully(long position, ByteBuffer destination) throws IOException {
        if (position <= unreadablePosition && unreadablePosition < position + destination.remaining()) {
            throw new IOException("Input/output error");
        }
        if (position + destination.remaining() > size) {
            throw new CorruptDataException(
                    "a read of " + destination.remaining() + " bytes at " + position + " exceeds the size " + size);
        }
        destination.put(bytes, (int) position, destination.remaining());
    }

    void syncContents() {
        syncedSize = size;
    }

    /** Applies a power loss: the unsynced suffix is cut at a random length, and may read as zeros. */
    void discardUnsyncedContents(SimulationRandom random) {
        if (syncedSize < size) {
            size = random.nextBoolean() ? syncedSize : random.nextInt(syncedSize, size + 1);
            if (random.nextBoolean()) {
                Arrays.fill(bytes, syncedSize, size, (byte) 0);
            }
            syncedSize = size;
        }
    }

    SimulatedFile createDurableCopy() {
        SimulatedFile copy = new SimulatedFile();
        copy.bytes = getContents();
        copy.size = size;
        copy.syncedSize = size;
        copy.damaged = damaged;
        return copy;
    }
}
