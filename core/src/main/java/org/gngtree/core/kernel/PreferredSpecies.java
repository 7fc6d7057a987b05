package org.gngtree.core.kernel;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The vector species of this processor, for the kernels of other packages. Use it only if {@link Kernels#isSimd}. */
public final class PreferredSpecies {
    private static final VectorShape SHAPE = VectorShape.preferredShape();
    public static final VectorSpecies<Byte> BYTES = SHAPE.withLanes(byte.class);
    public static final VectorSpecies<Float> FLOATS = SHAPE.withLanes(float.class);
    public static final VectorSpecies<Integer> INTS = SHAPE.withLanes(int.class);
    public static final VectorSpecies<Long> LONGS = SHAPE.withLanes(long.class);
    public static final VectorSpecies<Double> DOUBLES = SHAPE.withLanes(double.class);

    /** Has as many lanes as {@link #DOUBLES}. */
    public static final VectorSpecies<Float> HALF_FLOATS =
            VectorShape.forBitSize(SHAPE.vectorBitSize() / 2).withLanes(float.class);

    private PreferredSpecies() {}

    /** Loads one vector of float32 values at {@code values[offset]} and widens them to float64. */
    public static DoubleVector loadDoubles(float[] values, int offset) {
        return (DoubleVector)
                FloatVector.fromArray(HALF_FLOATS, values, offset).convertShape(VectorOperators.F2D, DOUBLES, 0);
    }
}
