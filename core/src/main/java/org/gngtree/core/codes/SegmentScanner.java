package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeSegment.TILE_ROW_COUNT;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Scans a segment for many probes in one pass: all of them filter a tile of 1,024 rows while it is in the cache. It keeps its buffers between segments, so it is not thread-safe.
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

    /** Limits the probes of one pass, so that their tables stay in the L2 cache. */
    private static final int MAX_TABLE_BYTES = 512 << 10;

    private final BlockFilter blockFilter = new BlockFilter();
    private @Nullable TileReader reader;

    /**
     * Offers to each sink, once and in ascending order, every row from {@code firstRow} below {@code endRow} that is in its blocks and within its
     * limit of the probe with the same index, or inside that probe's box. It may offer other rows of the range too. Each call
     * fills new tables, which costs about as much per probe as scanning a few thousand rows.
     */
    public void scanRows(
            CodeSegment segment,
            int firstRow,
            int endRow,
            List<CodeProbe> probes,
            List<? extends CandidateSink> sinks) {
        Objects.checkFromToIndex(firstRow, endRow, segment.getRowCount());
        if (probes.size() != sinks.size()) {
            throw new IllegalArgumentException("got " + probes.size() + " probes but " + sinks.size() + " sinks");
        }
        if (firstRow == endRow) {
            return;
        }
        TileReader tile = openReader(segment);
        int maxProbeCount =
                MAX_TABLE_BYTES / (segment.stageCount * CodeSegment.STAGE_AXIS_COUNT * TileReader.SLICE_ROW_COUNT);
        for (int start = 0; start < probes.size(); start += maxProbeCount) {
            ProbeScan[] scans = new ProbeScan[Math.min(maxProbeCount, probes.size() - start)];
            for (int index = 0; index < scans.length; index++) {
                scans[index] = createScan(tile, probes.get(start + index), sinks.get(start + index));
            }
            scanTiles(tile, firstRow, endRow, scans);
        }
    }

    /** Makes {@code callCount} calls of the kernels that a scan of a small {@code segment} calls too rarely for the JIT compiler. */
    public void exerciseKernels(CodeSegment segment, int callCount) {
        ScanKernels kernels = ScanKernels.SELECTED;
        TableFilter filter = TableFilter.createForBall(segment, segment.grid.steps());
        filter.setRadius(1);
        NibblePlanes planes = Objects.requireNonNull(segment.getColumnStore().planes());
        for (int call = 0; call < callCount; call++) {
            kernels.measureBoxes(segment, 0, filter.pointCells, filter.getFirstTables(), blockFilter);
            kernels.coarsenTables(filter.getFirstTables(), filter.getNibbleTables());
            kernels.selectSums(blockFilter.nearestSums, 0, 1);
            kernels.scanNibbles(planes.coarse(), 0, 0b11, filter.getNibbleTables(), 0);
            kernels.measurePositions(segment.grid, filter.lower, filter.lower);
        }
    }

    private TileReader openReader(CodeSegment segment) {
        if (reader == null || reader.segment.basis.dimension != segment.basis.dimension) {
            reader = new TileReader(segment);
        }
        reader.selectSegment(segment);
        return reader;
    }

    private static ProbeScan createScan(TileReader tile, CodeProbe probe, CandidateSink sink) {
        tile.segment.basis.checkDimension(probe.basis.dimension);
        Normalization normalization = tile.segment.normalization;
        return probe.isBox
                ? new BoxScan(
                        tile,
                        sink,
                        normalization.normalizeVector(probe.lower),
                        normalization.normalizeVector(probe.upper))
                : new VectorScan(tile, sink, probe.lower);
    }

    private void scanTiles(TileReader tile, int firstRow, int endRow, ProbeScan[] scans) {
        long tiles = 0;
        for (ProbeScan scan : scans) {
            tiles |= scan.filterBlocks(blockFilter);
        }
        tiles &= TileReader.maskRange(firstRow / TILE_ROW_COUNT, Math.ceilDiv(endRow, TILE_ROW_COUNT));
        for (; tiles != 0; tiles &= tiles - 1) {
            int index = Long.numberOfTrailingZeros(tiles);
            tile.selectTile(index);
            int start = Math.max(0, firstRow - tile.getFirstRow());
            int end = Math.min(TILE_ROW_COUNT, endRow - tile.getFirstRow());
            for (ProbeScan scan : scans) {
                scan.scanTile(start, end);
            }
        }
    }
}
