package org.gngtree.core.shuffle;

import org.gngtree.core.kernel.Hashes;

/** A set of up to a fixed number of row ids, without an object per id. Not thread-safe. */
final class IdSet {
    /** Each id plus one, or 0 in a free slot. */
    private final long[] slots;

    IdSet(int capacity) {
        slots = new long[capacity + capacity / 2 + 1];
    }

    /** Returns whether {@code id} was absent. */
    boolean addId(long id) {
        int slot = Math.floorMod(Hashes.combine(0, id), slots.length);
        for (int probeCount = 0; probeCount < slots.length; probeCount++) {
            if (slots[slot] == id + 1) {
                return false;
            }
            if (slots[slot] == 0) {
                slots[slot] = id + 1;
                return true;
            }
            slot = slot + 1 == slots.length ? 0 : slot + 1;
        }
        throw new IllegalStateException("all " + slots.length + " slots of the id set are in use");
    }
}
