package org.gngtree.core.kernel;

import java.util.concurrent.atomic.AtomicBoolean;
import org.gngtree.core.data.RowBlock;

/**
 * Selects the SIMD or the scalar kernels once per JVM. Both give the same bits.
 *
 * <p>The scalar kernels run if the system property {@code gngtree.kernels} is {@code scalar}, or if the JVM was started
 * without {@code --add-modules=jdk.incubator.vector}.
 */
public final class Kernels {
    /** The magnitude at which a quantized residual saturates. */
    public static final int MAX_RESIDUAL = 1 << 16;

    /** The number of rows to pass to {@link #prefetchRows} at once: they fit in the L1 cache, and fewer take longer. */
    public static final int PREFETCH_ROW_COUNT = 64;

    private static final int FLOATS_PER_CACHE_LINE = 16;

    static final KernelSet SELECTED = selectKernels();

    private static final AtomicBoolean WARM_UP_STARTED = new AtomicBoolean();

    /** Keeps the JIT compiler from eliminating the reads of {@link #prefetchRows}. */
    private static int prefetchSink = 1;

    private Kernels() {}

    private static KernelSet selectKernels() {
        boolean simdEnabled = !"scalar".equals(System.getProperty("gngtree.kernels"))
                && ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent();
        return simdEnabled && SimdKernels.isSupported() ? new SimdKernels() : new ScalarKernels();
    }

    /** Returns whether the kernels of all packages use the Vector API. */
    public static boolean isSimd() {
        return !(SELECTED instanceof ScalarKernels);
    }

    /** Returns "scalar", or "simd-" followed by the vector width in bits. */
    public static String getName() {
        return SELECTED.getName();
    }

    /** Runs the kernels until the JIT compiler has optimized them; before that, Vector API code is far slower. Only the first call does work. */
    public static void warmUp() {
        if (!WARM_UP_STARTED.getAndSet(true)) {
            KernelWarmUp.runKernels();
        }
    }

    /**
     * Adds {@code round((row - centre) * scale)}, saturated at {@link #MAX_RESIDUAL}, to {@code sums}.
     */
    public static void addResiduals(float[] values, int rowOffset, float[] centre, float scale, int[] sums) {
        SELECTED.addResiduals(values, rowOffset, centre, scale, sums);
    }

    /** Returns the dot product of {@code normal} and the residual that {@link #addResiduals} would add. */
    public static int projectResidual(float[] values, int rowOffset, float[] centre, float scale, int[] normal) {
        return SELECTED.projectResidual(values, rowOffset, centre, scale, normal);
    }

    /** Extends {@code lower} and {@code upper} to contain the given rows of the row-major {@code values}. */
    public static void extendBounds(float[] values, int firstRow, int rowCount, float[] lower, float[] upper) {
        SELECTED.extendBounds(values, firstRow, rowCount, lower, upper);
    }

    /** Like {@link RowBlock#addRows(RowBlock, int[], int, int)}, for rows that may not be in the cache. */
    public static void gatherRows(RowBlock source, int[] rowIndexes, int start, int end, RowBlock destination) {
        for (int position = start; position < end; position += PREFETCH_ROW_COUNT) {
            int batchEnd = Math.min(end, position + PREFETCH_ROW_COUNT);
            prefetchRows(source.getValues(), source.getDimension(), rowIndexes, position, batchEnd);
            destination.addRows(source, rowIndexes, position, batchEnd);
        }
    }

    /**
     * Reads one value from each of the first five cache lines of rows {@code rowIndexes[start]} to {@code rowIndexes[end -
     * 1]}, so that their cache misses overlap instead of stalling a later loop one after another. Java has no prefetch
     * instruction. The hardware prefetcher covers the rest of a longer row.
     */
    public static void prefetchRows(float[] values, int dimension, int[] rowIndexes, int start, int end) {
        int secondLine = Math.min(FLOATS_PER_CACHE_LINE, dimension - 1);
        int thirdLine = Math.min(2 * FLOATS_PER_CACHE_LINE, dimension - 1);
        int fourthLine = Math.min(3 * FLOATS_PER_CACHE_LINE, dimension - 1);
        int fifthLine = Math.min(4 * FLOATS_PER_CACHE_LINE, dimension - 1);
        int bits = 0;
        for (int index = start; index < end; index++) {
            int offset = rowIndexes[index] * dimension;
            bits += Float.floatToRawIntBits(values[offset])
                    + Float.floatToRawIntBits(values[offset + secondLine])
                    + Float.floatToRawIntBits(values[offset + thirdLine])
                    + Float.floatToRawIntBits(values[offset + fourthLine])
                    + Float.floatToRawIntBits(values[offset + fifthLine]);
        }
        consumeBits(bits);
    }

    /** Like {@link #prefetchRows}, for every cache line of {@code values}. */
    static void prefetchArray(float[] values) {
        int bits = 0;
        for (int index = 0; index < values.length; index += FLOATS_PER_CACHE_LINE) {
            bits += Float.floatToRawIntBits(values[index]);
        }
        consumeBits(bits);
    }

    private static void consumeBits(int bits) {
        // The store is rare, so that threads do not contend for its cache line.
        if (bits == prefetchSink) {
            prefetchSink++;
        }
    }
}
