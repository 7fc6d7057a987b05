package org.gngtree.core.shard;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.gngtree.core.codes.Codebook;
import org.gngtree.core.codes.CodebookFit;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.tree.Subtree;

/** The codebooks of a shard of the previous version. While a new shard keeps them, its rows keep their codes. See journal/index-patches.md. */
public record KeptCodebooks(List<Codebook> candidates) {
    /** Odd, so that few of these rows are among those on which the new codebooks were trained. */
    private static final int SAMPLE_ROW_COUNT = 127;

    /** Reads the codebooks of a file of {@link IndexFormat#RELOCATABLE}, those with the most rows first. */
    public static KeptCodebooks readFrom(ByteSource source, String instanceId) throws IOException {
        IndexDirectory directory = IndexDirectory.readFrom(source, instanceId);
        Map<IndexDirectory.Part, Long> sizesByPart = new LinkedHashMap<>();
        directory
                .entries()
                .forEach(entry ->
                        sizesByPart.merge(entry.codebook(), entry.tree().size(), Long::sum));
        List<IndexDirectory.Part> parts = new ArrayList<>(sizesByPart.keySet());
        parts.sort(Comparator.comparing(sizesByPart::get).reversed());
        List<Codebook> codebooks = new ArrayList<>();
        for (IndexDirectory.Part part : parts) {
            codebooks.add(Codebook.fromBytes(part.openReader(source).readFrame()));
        }
        return new KeptCodebooks(codebooks);
    }

    /**
     * Encodes for each codebook the int32 number of leading bytes that it shares with its predecessor, which usually include the basis, the
     * int32 number of further bytes, and those.
     */
    public byte[] toBytes() {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        byte[] previous = {};
        for (Codebook codebook : candidates) {
            byte[] bytes = codebook.toBytes();
            int sharedCount = Math.max(0, Arrays.mismatch(previous, bytes));
            output.writeBytes(Buffers.encode(
                    2 * Integer.BYTES, buffer -> buffer.putInt(sharedCount).putInt(bytes.length - sharedCount)));
            output.write(bytes, sharedCount, bytes.length - sharedCount);
            previous = bytes;
        }
        return output.toByteArray();
    }

    public static KeptCodebooks fromBytes(byte[] encoded) {
        List<Codebook> codebooks = new ArrayList<>();
        byte[] bytes = {};
        for (ByteBuffer buffer = Buffers.wrap(encoded); buffer.hasRemaining(); ) {
            int sharedCount = buffer.getInt();
            bytes = Arrays.copyOf(bytes, sharedCount + buffer.getInt());
            buffer.get(bytes, sharedCount, bytes.length - sharedCount);
            codebooks.add(Codebook.fromBytes(bytes));
        }
        return new KeptCodebooks(codebooks);
    }

    /** Returns the candidates whose training rows all have an id for which {@code predicate} holds. */
    public KeptCodebooks selectTrainedOn(LongPredicate predicate) {
        return new KeptCodebooks(candidates.stream()
                .filter(candidate -> candidate.isTrainedOnlyOn(predicate))
                .toList());
    }

    /** Returns whether a subtree of the shard with {@code summary} uses a candidate. */
    public boolean isUsedBy(ShardSummary summary) {
        return summary.decodeSubtrees().stream()
                .anyMatch(subtree ->
                        candidates.stream().anyMatch(candidate -> candidate.getHash() == subtree.codebookHash()));
    }

    /** Gives each subtree the first candidate that suits it about as well as its codebook in {@code trained}, or else that one. */
    public ShardContent replaceFitting(ShardContent trained) {
        return replaceCodebooks(trained, index -> {
            Subtree subtree = trained.subtrees().get(index);
            return new CodebookFit(trained.codebooks().get(index), subtree.sampleRows(subtree.root(), SAMPLE_ROW_COUNT))
                    ::acceptsCodebook;
        });
    }

    /** Repeats the choices of the shard with {@code summary}. */
    public ShardContent replaceAsIn(ShardContent trained, ShardSummary summary) {
        List<SubtreeSummary> subtrees = summary.decodeSubtrees();
        return replaceCodebooks(
                trained,
                index -> candidate -> candidate.getHash() == subtrees.get(index).codebookHash());
    }

    private ShardContent replaceCodebooks(ShardContent trained, IntFunction<Predicate<Codebook>> filterBySubtree) {
        if (candidates.isEmpty()) {
            return trained;
        }
        List<Codebook> codebooks = IntStream.range(0, trained.subtrees().size())
                .mapToObj(index -> candidates.stream()
                        .filter(filterBySubtree.apply(index))
                        .findFirst()
                        .orElse(trained.codebooks().get(index)))
                .toList();
        return new ShardContent(trained.format(), trained.subtrees(), codebooks, trained.columnEncoder());
    }
}
