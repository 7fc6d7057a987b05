package org.gngtree.simulation.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.data.ByteSource;
import org.gngtree.simulation.runtime.SimulatedDisk.Operation;
import org.jspecify.annotations.Nullable;

/** The access of one process to a {@link SimulatedDisk}. Only syncs take time, and they take effect at its end. */
final class DiskHandle implements Disk {
    private final SimulatedDisk disk;
    private final SimulatedProcess process;
    private final SimulatedDisk.Observer observer;

    DiskHandle(SimulatedDisk disk, SimulatedProcess process, SimulatedDisk.Observer observer) {
        this.disk = disk;
        this.process = process;
        this.observer = observer;
    }

    @Override
    public WritableFile createFile(String name) throws IOException {
        if (disk.getFiles().containsKey(name)) {
            throw new FileAlreadyExistsException(name);
        }
        SimulatedFile file = new SimulatedFile();
        disk.changeDirectory(null, name, file);
        finishOperation(Operation.CREATE, name, file);
        return new OpenFile(name, file);
    }

    @Override
    public ByteSource openFile(String name) throws IOException {
        return new OpenFile(name, getFile(name));
    }

    @Override
    public void renameFile(String source, String target) throws IOException {
        SimulatedFile file = getFile(source);
        disk.changeDirectory(source, target, file);
        finishOperation(Operation.RENAME, target, file);
    }

    @Override
    public void deleteFile(String name) {
        SimulatedFile file = disk.getFiles().get(name);
        if (file != null) {
            disk.changeDirectory(name, null, file);
            finishOperation(Operation.DELETE, name, file);
        }
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(disk.getFiles().keySet());
    }

    @Override
    public void syncDirectory() {
        waitForDevice();
        disk.syncDirectory();
        finishOperation(Operation.SYNC_DIRECTORY, "", null);
    }

    @Override
    public long getVolumeId() {
        return 0;
    }

    @Override
    public long getUsableBytes() {
        return disk.getUsableBytes();
    }

    private SimulatedFile getFile(String name) throws NoSuchFileException {
        SimulatedFile file = disk.getFiles().get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file;
    }

    private void waitForDevice() {
        process.getMachine().awaitDisk();
        process.sleepNanos(process.getMachine().drawWorkNanos(Scheduler.WorkClass.DISK));
    }

    private void finishOperation(Operation operation, String name, @Nullable SimulatedFile file) {
        observer.observeOperation(process.getMachine(), operation, name, file);
        if (!process.isRunning()) {
            // The observer killed or paused the process, so this thread must not run any further.
            process.sleepNanos(0);
        }
    }

    private final class OpenFile implements WritableFile, ByteSource {
        private final String name;
        private final SimulatedFile file;
        private boolean closed;
        private boolean isMapped;

        OpenFile(String name, SimulatedFile file) {
            this.name = name;
            this.file = file;
        }

        @Override
        public void appendBytes(ByteBuffer source) throws IOException {
            checkOpen();
            if ((long) file.getSize() + source.remaining() > disk.getMaxFileBytes()) {
                throw new IOException("File too large");
            }
            file.appendBytes(source, disk.allocateSpace(source.remaining()));
            if (source.hasRemaining()) {
                throw new IOException("No space left on device");
            }
        }

        @Override
        public void syncContents() throws IOException {
            checkOpen();
            waitForDevice();
            file.syncContents();
            finishOperation(Operation.SYNC_CONTENTS, name, file);
        }

        @Override
        public long getSize() throws IOException {
            checkOpen();
            return file.getSize();
        }

        @Override
        public void readFully(long position, ByteBuffer destination) throws IOException {
            checkOpen();
            if (isMapped) {
                file.checkMappedRead();
            }
            file.readFully(position, destination);
        }

        @Override
        public ByteSource mapContents(ByteSource fallback) {
            OpenFile mapping = new OpenFile(name, file);
            mapping.isMapped = true;
            return mapping;
        }

        @Override
        public void close() {
            closed = true;
        }

        private void checkOpen() throws ClosedChannelException {
            if (closed) {
                throw new ClosedChannelException();
            }
        }
    }
}
