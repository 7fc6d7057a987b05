package org.gngtree.core.patch;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/** Transposes one tile per lane. The steps are written out, because a vector that passes through a call may be allocated. */
final class SimdTileTransposer implements TileTransposer {
    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;

    @Override
    public void transposeLines(byte[] source, int[] sourceOffsets, byte[] target, int[] targetOffsets, int first) {
        for (int offset = 0; offset < LINE_BYTES; offset += BYTES.length()) {
            LongVector line0 = ByteVector.fromArray(BYTES, source, sourceOffsets[first + 0] + offset)
                    .reinterpretAsLongs();
            LongVector line1 = ByteVector.fromArray(BYTES, source, sourceOffsets[first + 1] + offset)
                    .reinterpretAsLongs();
            LongVector line2 = ByteVector.fromArray(BYTES, source, sourceOffsets[first + 2] + offset)
                    .reinterpretAsLongs();
            LongVector line3 = ByteVector.fromArray(BYTES, source, sourceOffsets[first + 3] + offset)
                    .reinterpretAsLongs();
            LongVector line4 = ByteVector.fromArray(BYTES, source, sourceOffsets[first + 4] + offset)
                    .reinterpretAsLongs();
            LongVector line5 = ByteVector.fromArray(BYTES, source, sourceOffsets[first + 5] + offset)
                    .reinterpretAsLongs();
            LongVector line6 = ByteVector.fromArray(BYTES, source, sourceOffsets[first + 6] + offset)
                    .reinterpretAsLongs();
            LongVector line7 = ByteVector.fromArray(BYTES, source, sourceOffsets[first + 7] + offset)
                    .reinterpretAsLongs();

            LongVector change = line0.lanewise(LSHR, 32).lanewise(XOR, line4).and(LOW_HALVES);
            line0 = line0.lanewise(XOR, change.lanewise(LSHL, 32));
            line4 = line4.lanewise(XOR, change);
            change = line1.lanewise(LSHR, 32).lanewise(XOR, line5).and(LOW_HALVES);
            line1 = line1.lanewise(XOR, change.lanewise(LSHL, 32));
            line5 = line5.lanewise(XOR, change);
            change = line2.lanewise(LSHR, 32).lanewise(XOR, line6).and(LOW_HALVES);
            line2 = line2.lanewise(XOR, change.lanewise(LSHL, 32));
            line6 = line6.lanewise(XOR, change);
            change = line3.lanewise(LSHR, 32).lanewise(XOR, line7).and(LOW_HALVES);
            line3 = line3.lanewise(XOR, change.lanewise(LSHL, 32));
            line7 = line7.lanewise(XOR, change);

            change = line0.lanewise(LSHR, 16).lanewise(XOR, line2).and(LOW_PAIRS);
            line0 = line0.lanewise(XOR, change.lanewise(LSHL, 16));
            line2 = line2.lanewise(XOR, change);
            change = line1.lanewise(LSHR, 16).lanewise(XOR, line3).and(LOW_PAIRS);
            line1 = line1.lanewise(XOR, change.lanewise(LSHL, 16));
            line3 = line3.lanewise(XOR, change);
            change = line4.lanewise(LSHR, 16).lanewise(XOR, line6).and(LOW_PAIRS);
            line4 = line4.lanewise(XOR, change.lanewise(LSHL, 16));
            line6 = line6.lanewise(XOR, change);
            change = line5.lanewise(LSHR, 16).lanewise(XOR, line7).and(LOW_PAIRS);
            line5 = line5.lanewise(XOR, change.lanewise(LSHL, 16));
            line7 = line7.lanewise(XOR, change);

            change = line0.lanewise(LSHR, 8).lanewise(XOR, line1).and(LOW_BYTES);
            line0 = line0.lanewise(XOR, change.lanewise(LSHL, 8));
            line1 = line1.lanewise(XOR, change);
            change = line2.lanewise(LSHR, 8).lanewise(XOR, line3).and(LOW_BYTES);
            line2 = line2.lanewise(XOR, change.lanewise(LSHL, 8));
            line3 = line3.lanewise(XOR, change);
            change = line4.lanewise(LSHR, 8).lanewise(XOR, line5).and(LOW_BYTES);
            line4 = line4.lanewise(XOR, change.lanewise(LSHL, 8));
            line5 = line5.lanewise(XOR, change);
            change = line6.lanewise(LSHR, 8).lanewise(XOR, line7).and(LOW_BYTES);
            line6 = line6.lanewise(XOR, change.lanewise(LSHL, 8));
            line7 = line7.lanewise(XOR, change);

            line0.reinterpretAsBytes().intoArray(target, targetOffsets[first + 0] + offset);
            line1.reinterpretAsBytes().intoArray(target, targetOffsets[first + 1] + offset);
            line2.reinterpretAsBytes().intoArray(target, targetOffsets[first + 2] + offset);
            line3.reinterpretAsBytes().intoArray(target, targetOffsets[first + 3] + offset);
            line4.reinterpretAsBytes().intoArray(target, targetOffsets[first + 4] + offset);
            line5.reinterpretAsBytes().intoArray(target, targetOffsets[first + 5] + offset);
            line6.reinterpretAsBytes().intoArray(target, targetOffsets[first + 6] + offset);
            line7.reinterpretAsBytes().intoArray(target, targetOffsets[first + 7] + offset);
        }
    }
}
