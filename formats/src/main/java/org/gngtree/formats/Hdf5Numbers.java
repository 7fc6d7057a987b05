package org.gngtree.formats;

import io.jhdf.api.Dataset;
import io.jhdf.object.datatype.FixedPoint;
import io.jhdf.object.datatype.FloatingPoint;

/** HDF5 lets a number occupy any bits of its bytes. The readers decode only full-width integers and IEEE 754 floats. */
final class Hdf5Numbers {
    private Hdf5Numbers() {}

    static void checkBitLayout(String location, Dataset dataset) throws InvalidVectorFileException {
        boolean isStandard = switch (dataset.getDataType()) {
            case FixedPoint type -> type.getBitPrecision() == type.getSize() * Byte.SIZE;
            case FloatingPoint type -> isIeeeFloat(type);
            default -> true;
        };
        if (!isStandard) {
            throw new InvalidVectorFileException(
                    location,
                    "dataset '" + dataset.getName()
                            + "' has numbers with a custom precision or bit layout; rewrite it as "
                            + ElementType.DESCRIPTION);
        }
    }

    private static boolean isIeeeFloat(FloatingPoint type) {
        int exponentBitCount = switch (type.getSize()) {
            case Short.BYTES -> 5;
            case Float.BYTES -> 8;
            default -> 11;
        };
        int mantissaBitCount = type.getSize() * Byte.SIZE - 1 - exponentBitCount;
        return type.getMantissaLocation() == 0
                && type.getMantissaSize() == mantissaBitCount
                && type.getMantissaNormalization() == FloatingPoint.FLOAT.getMantissaNormalization()
                && type.getExponentLocation() == mantissaBitCount
                && type.getExponentSize() == exponentBitCount
                && type.getExponentBias() == (1 << (exponentBitCount - 1)) - 1;
    }
}
