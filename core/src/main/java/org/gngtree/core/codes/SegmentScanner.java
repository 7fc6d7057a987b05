package org.gngtree.core.codes;

import java.util.List;
import java.util.Objects;

/**
 * Scans a segment for many probes in one pass: all of them filter a tile of up to 2,048 rows while it is in the cache.
 *
 * <p>Rounding margins, in normalized units, for a probe of norm {@code n} at distance {@code d} from a row: normalizing and rotating
 * a point in float32 displaces it by at most 1.01 * 2^-15 of its norm, and the basis changes lengths by at most 2^-16, so the distance
 * between the rotated points is within 1.01 * 2^-14 * (n + d) of {@code d}. A float32 norm over 2,048 axes has a relative error of at most 1.01 *
 * 2^-14, and underflow adds less than 2^-68. Every bound is widened by 2^-12 * (n + d) + 2^-60. Clamping only shortens
 * distances, so it preserves lower bounds; a clamped row or probe gets an infinite upper bound. journal/codes.md has the proof.
 */
public final class SegmentScanner {
    static final float RELATIVE_MARGIN = 0x1p-12f;
    static final float ABSOLUTE_MARGIN = 0x1p-60f;

    /** Limits the probes of one pass, so that their tables stay in the L2 and L3 caches. */
    private static final int MAX_TABLE_BYTES = 2 << 20;

    /** More probes together need most blocks anyway, so they skip the nibbles and scan a copy of every stage. */
    private static final int MAX_UNSHARED_PROBE_COUNT = 3;

    private SegmentScanner() {}

    /**
     * Offers to each sink, once and in ascending order, every row that is in its blocks and within its limit of the probe with the same index, or inside
     * that probe's box. It may offer other rows of those blocks too. A probe fills new tables for each change of the codebook, which costs about as much as
     * scanning ten thousand rows.
     */
    public static void scanRows(CodeSegment segment, List<CodeProbe> probes, List<? extends CandidateSink> sinks) {
        if (probes.size() != sinks.size()) {
            throw new IllegalArgumentException("got " + probes.size() + " probes but " + sinks.size() + " sinks");
        }
        int maxProbeCount =
                MAX_TABLE_BYTES / (segment.stageCount * CodeSegment.STAGE_AXIS_COUNT * TileReader.SLICE_ROW_COUNT);
        int passProbeCount = Math.ceilDiv(probes.size(), Math.max(1, Math.ceilDiv(probes.size(), maxProbeCount)));
        try (TileReader tile = TileReader.openSegment(segment)) {
            for (int start = 0; start < probes.size(); start += passProbeCount) {
                ProbeScan[] scans = new ProbeScan[Math.min(passProbeCount, probes.size() - start)];
                for (int index = 0; index < scans.length; index++) {
                    CodeProbe probe = probes.get(start + index);
                    CandidateSink sink = sinks.get(start + index);
                    scans[index] = probe.isBox ? new BoxScan(tile, probe, sink) : new VectorScan(tile, probe, sink);
                }
                scanTiles(tile, scans);
            }
        }
    }

    /** Makes {@code callCount} calls of the kernels that a scan of a small {@code segment} calls too rarely for the JIT compiler. */
    public static void exerciseKernels(CodeSegment segment, int callCount) {
        ScanKernels kernels = ScanKernels.SELECTED;
        TableFilter filter = TableFilter.createForBall(segment.codebook, segment.grid.steps(), null);
        filter.setRadius(1);
        NibblePlanes planes = Objects.requireNonNull(segment.getColumnStore().planes());
        try (TileReader tile = TileReader.openSegment(segment)) {
            for (int call = 0; call < callCount; call++) {
                kernels.selectBoxes(segment, 0, filter);
                kernels.selectCentres(segment, 0, filter);
                kernels.coarsenTables(filter.getFirstTables(), filter.getNibbleTables());
                kernels.scanStage(tile.buffer, call % 2, filter.getFirstTables(), 0, call % 2, 1);
                kernels.scanColumns(planes.coarse(), 0, 0, tile.buffer, filter.getFirstTables(), 1, 0b11);
                kernels.selectSums(tile.buffer, 0, 1);
                kernels.scanNibbles(planes.coarse(), 0, 0b11, filter.getNibbleTables(), 0);
                kernels.measurePositions(segment.grid, filter.lower, filter.lower);
            }
        }
    }

    private static void scanTiles(TileReader tile, ProbeScan[] scans) {
        boolean isShared = scans.length > MAX_UNSHARED_PROBE_COUNT;
        tile.setShared(isShared);
        long tiles = 0;
        for (ProbeScan scan : scans) {
            tiles |= scan.filterBlocks(!isShared);
        }
        for (; tiles != 0; tiles &= tiles - 1) {
            tile.selectTile(Long.numberOfTrailingZeros(tiles));
            for (ProbeScan scan : scans) {
                scan.scanTile();
            }
        }
    }
}
