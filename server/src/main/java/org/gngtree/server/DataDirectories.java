package org.gngtree.server;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.storage.OrphanedFiles;
import org.gngtree.cluster.system.CombinedDisk;
import org.gngtree.cluster.system.DirectoryDisk;
import org.gngtree.server.config.VersionedJson;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The open data directories of a node, in any order. One that is new, omitted or back after an absence is like an empty, lost or old
 * part of one disk: the node fetches what it lacks. See journal/data-directories.md.
 */
final class DataDirectories implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectories.class);
    private static final int FORMAT_VERSION = 1;
    private static final String GROUP_FILE = "group.json";

    private final List<DataDirectory> directories = new ArrayList<>();

    private DataDirectories() {}

    /** Opens each of {@code paths}, or throws an error that names the one that is unusable. */
    static DataDirectories open(List<Path> paths, UUID clusterId, String nodeName) throws IOException {
        var opened = new DataDirectories();
        try {
            for (Path path : paths) {
                opened.addDirectory(path, clusterId, nodeName);
            }
            opened.recordGroup();
        } catch (IOException error) {
            opened.close();
            throw error;
        }
        return opened;
    }

    /** Returns the directory that receives the audit log and the other records of the node. */
    DataDirectory getFirst() {
        return directories.getFirst();
    }

    List<Path> listBlobDirectories() {
        return directories.stream().map(DataDirectory::getBlobDirectory).toList();
    }

    /** Returns the absolute paths by id. A directory gets a new id if it has none, or is the copy of an earlier one. */
    SortedMap<String, String> identifyDirectories() throws IOException {
        SortedMap<String, String> paths = new TreeMap<>();
        for (DataDirectory directory : directories) {
            paths.put(
                    directory.ensureId(paths.keySet()),
                    directory.getPath().toAbsolutePath().toString());
        }
        return paths;
    }

    /** Calls {@link OrphanedFiles#markReplaced} if a directory is new, copied or omitted since the last call. */
    void detectReplacement() throws IOException {
        for (DataDirectory directory : directories) {
            if (!Files.exists(directory.computeStampFile(directories.size()))) {
                OrphanedFiles.markReplaced(openDisk());
                directory.writeStamp(directories.size());
            }
        }
    }

    Disk openDisk() throws IOException {
        List<Disk> disks = new ArrayList<>();
        for (Path path : listBlobDirectories()) {
            disks.add(new DirectoryDisk(path));
        }
        return CombinedDisk.combineDirectories(disks);
    }

    @Override
    public void close() throws IOException {
        for (DataDirectory directory : directories) {
            directory.close();
        }
    }

    /** Closing a second channel of a lock file would release the lock, so a repeated directory is refused before it is opened. */
    private void addDirectory(Path path, UUID clusterId, String nodeName) throws IOException {
        for (DataDirectory earlier : directories) {
            if (Files.exists(path) && Files.isSameFile(path, earlier.getPath())) {
                throw new IOException("data directories %s and %s are the same".formatted(earlier.getPath(), path));
            }
        }
        directories.add(DataDirectory.open(path, clusterId, nodeName));
    }

    /**
     * The markers of {@link OrphanedFiles} hold only for the directories that were in use together. If those have changed, the node must compare
     * its files with the catalog again, or it would delete the orphaned ones whose markers are elsewhere.
     */
    private void recordGroup() throws IOException {
        Set<@Nullable Group> groups = new HashSet<>();
        for (DataDirectory directory : directories) {
            Path file = directory.getPath().resolve(GROUP_FILE);
            groups.add(Files.exists(file) ? VersionedJson.readFile(file, Group.class, FORMAT_VERSION) : null);
        }
        if (groups.size() == 1
                && groups.stream()
                        .allMatch(group -> directories.size() == (group == null ? 1 : group.directoryCount))) {
            return;
        }
        if (groups.stream().anyMatch(group -> group != null)) {
            LOGGER.warn(
                    "The data directories {} differ from those of the last start; absent files will be fetched again",
                    listBlobDirectories());
        }
        OrphanedFiles.forgetHistory(openDisk());
        Group group = new Group(FORMAT_VERSION, UUID.randomUUID(), directories.size());
        for (DataDirectory directory : directories) {
            VersionedJson.writeFile(directory.getPath().resolve(GROUP_FILE), group);
        }
    }

    /** Equal in the directories that were last used together. A directory that was always used alone has none. */
    record Group(int formatVersion, UUID id, int directoryCount) {}
}
