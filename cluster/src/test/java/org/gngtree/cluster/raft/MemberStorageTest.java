package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.util.FileUtils;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.io.DurableFiles;
import org.gngtree.core.io.FileByteSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the files that Ratis wrote for a group of one, where no other member can hide a wrong repair. */
@Execution(ExecutionMode.CONCURRENT)
class MemberStorageTest {
    @TempDir
    Path root;

    private LoopbackGroup group;
    private StorageLayout layout;

    @BeforeEach
    void writeSnapshotAndLog() {
        group = new LoopbackGroup(root, 1);
        layout = group.getLayout(0);
        group.startGroup((int) RatisSettings.SNAPSHOT_ENTRY_COUNT + 2000);
        group.awaitSnapshot(0);
        group.stopMembers(0);
    }

    @AfterEach
    void closeGroup() {
        group.close();
    }

    @Test
    void tornLastRecordIsDropped() throws IOException {
        Path file =
                SegmentFile.readDirectory(layout.getLogDirectory()).getLast().file();
        // A record of 100 bytes, of which three reached the preallocated file.
        Files.write(file, Arrays.copyOf(new byte[] {100, 8, 1, 16}, 4096), StandardOpenOption.APPEND);

        group.startGroup(1);
    }

    /** The first sectors of an unfinished write keep their zeros, and a later one holds a whole record. */
    @Test
    void tornWriteOfSeveralRecordsIsDropped() throws IOException {
        SegmentFile segment =
                SegmentFile.readDirectory(layout.getLogDirectory()).getLast();
        Path scratchDirectory = Files.createDirectory(root.resolve("scratch"));
        SegmentFile.writeFile(
                scratchDirectory,
                LogEntryProto.newBuilder()
                        .setTerm(segment.terms().getLast())
                        .setIndex(segment.getLastIndex() + 9)
                        .build());
        byte[] laterSegment =
                SegmentFile.readDirectory(scratchDirectory).getFirst().validBytes();
        int pageEnd = (segment.validBytes().length / 4096 + 1) * 4096;
        Files.write(segment.file(), Arrays.copyOf(segment.validBytes(), pageEnd));
        Files.write(segment.file(), laterSegment, StandardOpenOption.APPEND);

        assertThat(MemberStorage.openStorage(group.createOptions(0), false)
                        .getState()
                        .integrity())
                .isEqualTo(MemberState.Integrity.UNVERIFIED);
        group.startGroup(1);
    }

    /** Zeros in place of applied entries look like a torn write, whether or not records follow them. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4096})
    void zerosInPlaceOfAppliedEntriesAreDamage(int intactSuffixSize) throws IOException {
        SegmentFile segment =
                SegmentFile.readDirectory(layout.getLogDirectory()).getLast();
        byte[] bytes = segment.validBytes();
        Arrays.fill(bytes, bytes.length - intactSuffixSize - 4096, bytes.length - intactSuffixSize, (byte) 0);
        Files.write(segment.file(), bytes);

        assertThatThrownBy(() -> MemberStorage.openStorage(group.createOptions(0), false))
                .hasMessageContaining("is damaged");
    }

    /** The power loss also drops the record of the applied entries, which is fsynced once a second. */
    @Test
    void zerosInPlaceOfUnrecordedEntriesAreDamage() throws IOException {
        Files.delete(layout.getAppliedHistoryFile());

        zerosInPlaceOfAppliedEntriesAreDamage(4096);
    }

    @Test
    void zerosInPlaceOfTheLastAcknowledgedEntryAreDamage() throws IOException {
        Files.delete(layout.getAppliedHistoryFile());
        SegmentFile segment =
                SegmentFile.readDirectory(layout.getLogDirectory()).getLast();
        byte[] bytes = segment.validBytes();
        Arrays.fill(bytes, bytes.length - 100, bytes.length, (byte) 0);
        Files.write(segment.file(), bytes);

        assertThatThrownBy(() -> MemberStorage.openStorage(group.createOptions(0), false))
                .hasMessageContaining("is damaged");
    }

    @Test
    void unreadableSectorIsNamedAndOnlyAForcedRecoveryReplacesIt() throws IOException {
        SegmentFile segment =
                SegmentFile.readDirectory(layout.getLogDirectory()).getLast();
        byte[] contents = Files.readAllBytes(segment.file());
        long unreadablePosition = segment.validBytes().length - 1;
        UnreadableFiles.Opener opener = file -> file.equals(segment.file())
                ? createFailingSource(contents, unreadablePosition)
                : FileByteSource.open(file);

        assertThatThrownBy(() -> MemberStorage.openStorage(group.createOptions(0), false, opener))
                .hasMessageContaining("cannot read " + segment.file());
        assertThat(segment.file()).hasBinaryContent(contents);

        MemberState state =
                MemberStorage.openStorage(group.createOptions(0), true, opener).getState();
        assertThat(state.integrity()).isEqualTo(MemberState.Integrity.DAMAGED);
        assertThat(state.position().index()).isBetween(segment.getLastIndex() - 100, segment.getLastIndex() - 1);
        assertThat(DurableFiles.listTree(layout.getUnreadableDirectory()))
                .filteredOn(Files::isRegularFile)
                .singleElement(InstanceOfAssertFactories.PATH)
                .hasBinaryContent(contents);
    }

    @Test
    void unreadableFileThatNoStartReadsIsIgnored() throws IOException {
        List<Path> files = List.of(layout.getProbeFile(), layout.getConfigurationFile(), layout.getLockFile());
        for (Path file : files) {
            Files.write(file, new byte[1]);
        }
        UnreadableFiles.Opener opener =
                file -> files.contains(file) ? createFailingSource(new byte[1], 0) : FileByteSource.open(file);

        assertThat(MemberStorage.openStorage(group.createOptions(0), false, opener)
                        .getState()
                        .integrity())
                .isEqualTo(MemberState.Integrity.UNVERIFIED);
    }

    @Test
    void unreadableRecordWithACopyDoesNotPreventTheStart() throws IOException {
        assertThat(layout.getGenerationFile()).exists();
        UnreadableFiles.Opener opener = file -> file.equals(layout.getGenerationFile())
                ? createFailingSource(new byte[1], 0)
                : FileByteSource.open(file);

        assertThat(MemberStorage.openStorage(group.createOptions(0), false, opener)
                        .getState()
                        .integrity())
                .isEqualTo(MemberState.Integrity.UNVERIFIED);
    }

    /** Only a rename leaves no partial log after a crash. The deletion emulates a crash directly after it. */
    @Test
    void supersededLogMovesToTheBackupAtomically() throws IOException {
        MemberStorage storage = MemberStorage.openStorage(group.createOptions(0), false);
        Object directoryKey = Files.getAttribute(layout.groupDirectory(), "fileKey");

        storage.discardLog();

        assertThat(Files.getAttribute(layout.getBackupDirectory(), "fileKey")).isEqualTo(directoryKey);
        List<Path> backupFiles = DurableFiles.listTree(layout.getBackupDirectory());
        FileUtils.deleteFully(layout.groupDirectory());
        assertThat(MemberStorage.openStorage(group.createOptions(0), false)
                        .getState()
                        .position())
                .isEqualTo(LogPosition.EMPTY);
        assertThat(DurableFiles.listTree(layout.getBackupDirectory())).hasSameElementsAs(backupFiles);
    }

    private static ByteSource createFailingSource(byte[] contents, long unreadablePosition) {
        return new ByteSource() {
            @Override
            public long getSize() {
                return contents.length;
            }

            @Override
            public void readFully(long position, ByteBuffer destination) throws IOException {
                if (position <= unreadablePosition && unreadablePosition < position + destination.remaining()) {
                    throw new IOException("Input/output error");
                }
                destination.put(contents, (int) position, destination.remaining());
            }

            @Override
            public void close() {}
        };
    }

    /**
     * After a failed fsync, Linux keeps the unwritten pages readable but clean, so no later fsync writes them. Zeroing
     * the original inodes through hard links emulates the eviction of such pages.
     */
    @Test
    void entriesThatWereOnlyInThePageCacheAreWrittenAgain() throws IOException {
        Path linkDirectory = Files.createDirectory(root.resolve("links"));
        for (Path file : DurableFiles.listTree(layout.groupDirectory())) {
            if (Files.isRegularFile(file)) {
                Files.createLink(linkDirectory.resolve(file.getFileName()), file);
            }
        }
        LogPosition position = MemberStorage.openStorage(group.createOptions(0), false)
                .getState()
                .position();

        for (Path link : DurableFiles.listDirectory(linkDirectory)) {
            Files.write(link, new byte[(int) Files.size(link)]);
        }

        assertThat(StorageScan.scanFiles(layout).getPosition()).isEqualTo(position);
    }

    @Test
    void snapshotIsFoundAfterCrashBetweenTheRenamesOfAnInstallation() throws IOException {
        Files.move(layout.getSnapshotDirectory(), layout.groupDirectory().resolve("sm.tmp20260101"));

        group.startGroup(1);
    }

    @Test
    void damageBeforeLaterEntriesRequiresForcedRecovery() throws IOException {
        SegmentFile segment =
                SegmentFile.readDirectory(layout.getLogDirectory()).getLast();
        byte[] bytes = Files.readAllBytes(segment.file());
        bytes[segment.validBytes().length - 1000] ^= 1;
        Files.write(segment.file(), bytes);

        group.startMembers(0);
        LoopbackGroup.waitUntil("onFatalError is called", () -> group.hasFailed(0));
        group.stopMembers(0);
        assertThat(segment.file()).hasBinaryContent(bytes);

        group.getOperator().forceRecovery(0);
        group.acceptLoss(LongStream.rangeClosed(1, 6000).boxed().toList());
        group.startGroup(1);
        assertThat(layout.getBackupDirectory()).isNotEmptyDirectory();
    }

    @Test
    void snapshotOfNewerFormatIsNotTreatedAsDamage() throws IOException {
        Path file = SnapshotFile.selectFiles(DurableFiles.listTree(root)).getFirst();
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
        content.putInt("gngtree raft snapshot\n".length(), 2);
        CRC32C checksum = new CRC32C();
        checksum.update(content.array(), 0, content.limit() - 4);
        Files.write(
                file,
                content.putInt(content.limit() - 4, (int) checksum.getValue()).array());

        assertThatThrownBy(() -> MemberStorage.openStorage(group.createOptions(0), true))
                .hasMessageContaining("format version 2");
        assertThat(file).exists();
    }
}
