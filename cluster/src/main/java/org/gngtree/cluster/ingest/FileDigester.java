package org.gngtree.cluster.ingest;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.DigestRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.cluster.dispatch.TaskDispatcher;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.runtime.RequestContext;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.formats.storage.ContentDigest;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.S3Access;
import org.jspecify.annotations.Nullable;

/** Computes the {@link ContentDigest} of input files on the workers, with one task per segment. */
public final class FileDigester {
    private static final RpcMethod<Task, byte[]> DIGEST = RpcMethod.define(
            "source.digest", RpcMethod.Purpose.CONTROL, RpcMethod.LONG_TIMEOUT, Task.class, byte[].class);

    private static final long MAX_TOTAL_BYTES = (long) ImportLimits.MAX_CHUNK_COUNT * ContentDigest.SEGMENT_BYTES;

    private final NodeContext node;
    private final SourceReader sources;

    FileDigester(NodeContext node, SourceReader sources) {
        this.node = node;
        this.sources = sources;
        Semaphore permits = new Semaphore(node.getTaskSlotCount(), true);
        node.rpc().registerHandler(DIGEST, task -> Tasks.runWithPermit(permits, () -> runTask(task)));
    }

    /** Returns one digest per file. Runs on the node that receives the request. */
    public List<String> digestFiles(DigestRequest request) {
        List<DigestRequest.SizedFile> files = Arguments.checkPresent("files", request.files());
        Arguments.checkRange("the file count", files.size(), 1, ImportRequest.MAX_FILE_COUNT);
        long totalBytes = 0;
        for (DigestRequest.SizedFile file : files) {
            Arguments.checkPresent(
                    "location", Arguments.checkPresent("each of files", file).location());
            Arguments.checkRange("size", file.size(), 0, MAX_TOTAL_BYTES - totalBytes);
            totalBytes += file.size();
        }
        ImportLimits.reserveTaskMemory(totalBytes / ContentDigest.SEGMENT_BYTES + files.size());
        S3Access s3Access = SourceReader.convertSettings(request.s3());
        return ContentDigest.digestFiles(
                files.stream().map(DigestRequest.SizedFile::size).toList(), segments -> {
                    byte[][] digests = new byte[segments.size()][];
                    List<Task> tasks = segments.stream()
                            .map(segment -> new Task(files.get(segment.fileIndex()), s3Access, segment))
                            .toList();
                    new TaskDispatcher<byte[]>(
                                    node,
                                    /* allowsStealing= */ true,
                                    (worker, index) -> node.peers().callNode(worker, DIGEST, tasks.get(index)),
                                    (index, digest) -> digests[index] = digest)
                            .runTasks(
                                    IntStream.range(0, tasks.size()).boxed().toList(),
                                    RequestContext.getCurrent()::checkClientConnected);
                    return List.of(digests);
                });
    }

    private byte[] runTask(Task task) {
        DigestRequest.SizedFile file = task.file();
        InputFile input = sources.describeFile(file.location(), file.revision(), task.s3Access());
        return sources.runRead(() -> {
            long size = ContentDigest.readSize(input);
            if (size != file.size()) {
                throw new ApiException(
                        ErrorCode.CONFLICT, file.location() + " has " + size + " bytes, but size is " + file.size());
            }
            return task.segment().computeDigest(input);
        });
    }

    private record Task(
            DigestRequest.SizedFile file, @Nullable S3Access s3Access, ContentDigest.Segment segment) {}
}
