package org.gngtree.simulation.runtime;

import java.nio.ByteBuffer;

/** Creates files for the disks of stopped nodes. */
public final class TestFiles {
    private TestFiles() {}

    public static SimulatedFile createFile(byte[] contents) {
        SimulatedFile file = new SimulatedFile();
        file.appendBytes(ByteBuffer.wrap(contents), contents.length);
        file.syncContents();
        return file;
    }
}
