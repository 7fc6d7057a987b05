package org.gngtree.simulation;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.io.Checksums;
import org.gngtree.core.io.FileHeader;
import org.gngtree.core.io.FloatCodec;
import org.gngtree.core.io.SectionWriter;
import org.gngtree.core.rows.RowFile;
import org.gngtree.core.shard.IndexNode;
import org.gngtree.core.shard.IndexSubtree;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.gngtree.simulation.runtime.TestFiles;

/** Gives a stopped cluster the state that release 0.1.0 would have left: shard files instead of index files and row files. */
final class ClusterDowngrade {
    private ClusterDowngrade() {}

    /** Starts all later builds as release 0.4.0 did, so that they write index format 1. {@link #downgradeCluster} needs such builds. */
    static void useFirstIndexFormat(SimulatedCluster cluster) {
        cluster.rewriteProposals(command -> command instanceof BuildCommands.StartBuild start
                ? new BuildCommands.StartBuild(
                        start.buildId(),
                        start.subtreeRowLimit(),
                        start.contentHash(),
                        start.rowFileFormat(),
                        null,
                        null)
                : command);
    }

    static void downgradeCluster(SimulatedCluster cluster) {
        Map<String, byte[]> contents = new TreeMap<>();
        cluster.getNodes()
                .forEach(node -> node.getMachine()
                        .getDisk()
                        .getFiles()
                        .forEach((name, file) -> contents.put(name, file.getContents())));
        Map<String, byte[]> shardsByIndexName = new TreeMap<>();
        contents.keySet().stream()
                .filter(BlobKind.ROWS::matchesName)
                .map(name -> BlobNames.getSiblingName(name, BlobKind.INDEX))
                .forEach(name -> shardsByIndexName.put(name, encodeShard(contents, name)));
        for (SimulatedNode node : cluster.getNodes()) {
            SimulatedDisk disk = node.getMachine().getDisk();
            SortedMap<String, SimulatedFile> files = disk.copyFiles();
            shardsByIndexName.forEach((indexName, shard) -> {
                if (files.containsKey(indexName)) {
                    files.put(BlobNames.getSiblingName(indexName, BlobKind.SHARD), TestFiles.createFile(shard));
                }
            });
            files.keySet()
                    .removeIf(name -> BlobKind.INDEX.matchesName(name)
                            || BlobKind.ROWS.matchesName(name)
                            || BlobKind.CELLS.matchesName(name));
            disk.replaceFiles(files);
        }
        cluster.rewriteLog(command -> command instanceof BuildCommands.PublishVersion publish
                ? new BuildCommands.PublishVersion(
                        publish.buildId(),
                        publish.treeDigest(),
                        publish.manifest(),
                        publish.shards().stream()
                                .map(index -> describeShard(index, shardsByIndexName.get(index.name())))
                                .toList())
                : command);
    }

    private static Blob describeShard(Blob index, byte[] shard) {
        return new Blob(
                BlobNames.getSiblingName(index.name(), BlobKind.SHARD),
                shard.length,
                Checksums.computeCrc(shard, 0, shard.length),
                index.replicas());
    }

    /** Writes the format that {@link ShardFileReader} describes, with unpacked records, and zeros for what only search used. */
    private static byte[] encodeShard(Map<String, byte[]> contents, String indexName) {
        try {
            String rowsName = BlobNames.getSiblingName(indexName, BlobKind.ROWS);
            ShardIndex index = ShardIndex.open(new ArrayByteSource(contents.get(indexName)), indexName);
            RowFile rows = RowFile.open(new ArrayByteSource(contents.get(rowsName)), rowsName, index.getSummary());
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            SectionWriter writer = new SectionWriter(
                    output, new FileHeader("shard", 3, BlobNames.getSiblingName(indexName, BlobKind.SHARD)));
            int subtreeCount = index.getSubtrees().size();
            writer.writeFrame(Buffers.allocate(2 * Integer.BYTES)
                    .putInt(index.getDimension())
                    .putInt(subtreeCount)
                    .array());
            ByteBuffer footer = Buffers.allocate(subtreeCount * Long.BYTES);
            for (IndexSubtree subtree : index.getSubtrees()) {
                footer.putLong(writeSubtree(writer, index, subtree.getRoot(), rows));
            }
            writer.writeFrame(index.getSummary().toBytes());
            writer.writeFooter(footer.array());
            return output.toByteArray();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the size of the subtree's records. */
    private static long writeSubtree(SectionWriter writer, ShardIndex index, IndexNode root, RowFile rowFile)
            throws IOException {
        int dimension = index.getDimension();
        writer.writeFrame(new byte[Long.BYTES]);
        writer.extendSalt(0);
        long recordPosition = writer.getPosition();
        ByteBuffer recordSizes = Buffers.allocate(root.listLeaves().size() * Integer.BYTES);
        for (IndexNode leaf : root.listLeaves()) {
            RowBlock rows = rowFile.readRows(leaf.firstRow(), index.getIds(leaf.firstRow(), leaf.rowCount()));
            int idSize =
                    Math.ceilDiv(Long.toHexString(leaf.maxId() - leaf.minId()).length(), 2);
            recordSizes.putInt(idSize + dimension * Float.BYTES);
            writer.writeRecords(idSize + dimension * Float.BYTES, leaf.rowCount(), (row, bytes, offset) -> {
                Buffers.wrap(bytes).putLong(offset, rows.getIds()[row] - leaf.minId());
                FloatCodec.encodeFloats(rows.getValues(), row * dimension, bytes, offset + idSize, dimension);
            });
        }
        long recordBytes = writer.getPosition() - recordPosition;
        int codeBytesPerRow = Math.ceilDiv(dimension, 2);
        byte[] codes = new byte[root.rowCount() * codeBytesPerRow];
        ByteArrayOutputStream nodes = new ByteArrayOutputStream();
        ByteArrayOutputStream splitters = new ByteArrayOutputStream();
        root.streamNodes().forEach(node -> {
            nodes.writeBytes(encodeNode(node, Checksums.computeCrc(codes, 0, node.rowCount() * codeBytesPerRow)));
            splitters.writeBytes(node.isLeaf() ? new byte[0] : node.splitter().toBytes());
        });
        writer.writeFrame(nodes.toByteArray());
        writer.writeFrame(recordSizes.array());
        writer.writeBytes(codes);
        writer.writeFrame(new byte[0]);
        writer.writeFrame(splitters.toByteArray());
        return recordBytes;
    }

    private static byte[] encodeNode(IndexNode node, int codeChecksum) {
        float[] centre = new float[node.box().lower().length];
        return Buffers.encode(3 + 2 * Integer.BYTES + 3 * Long.BYTES + 3 * centre.length * Float.BYTES, buffer -> {
            buffer.put((byte) node.childIndex()).put((byte) node.children().size());
            buffer.putInt(node.rowCount()).putLong(node.minId()).putLong(node.maxId());
            List.of(node.box().lower(), node.box().upper(), centre)
                    .forEach(values -> Buffers.putFloats(buffer, values));
            buffer.putDouble(0).putInt(codeChecksum).put((byte) 0);
        });
    }
}
