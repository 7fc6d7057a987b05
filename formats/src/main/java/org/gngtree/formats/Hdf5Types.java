package org.gngtree.formats;

import io.jhdf.object.datatype.CompoundDataType;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.datatype.FixedPoint;
import io.jhdf.object.datatype.FloatingPoint;
import io.jhdf.object.datatype.StringData;
import io.jhdf.object.datatype.VariableLength;
import java.nio.ByteBuffer;

/** Classifies HDF5 datatype messages by their first two bytes, so that an unusual type does not make a file unreadable. */
final class Hdf5Types {
    private static final int COMPOUND_CLASS = 6;
    private static final int VARIABLE_LENGTH_CLASS = 9;
    private static final int ARRAY_CLASS = 10;
    private static final int VARIABLE_LENGTH_STRING = 1;

    private Hdf5Types() {}

    static boolean isNumber(ByteBuffer message) {
        return getClassId(message) == FixedPoint.CLASS_ID || getClassId(message) == FloatingPoint.CLASS_ID;
    }

    static boolean isString(ByteBuffer message) {
        return getClassId(message) == StringData.CLASS_ID
                || (getClassId(message) == VARIABLE_LENGTH_CLASS
                        && (message.get(message.position() + 1) & 0x0F) == VARIABLE_LENGTH_STRING);
    }

    /** Returns whether each element is an array of a fixed or variable length, or a record with such a field. */
    static boolean isArray(ByteBuffer message) {
        return getClassId(message) == ARRAY_CLASS
                || (getClassId(message) == VARIABLE_LENGTH_CLASS && !isString(message))
                || (getClassId(message) == COMPOUND_CLASS && hasArrayField(message));
    }

    /** jHDF cannot parse the records that libver="latest" writes, so these may have one. */
    private static boolean hasArrayField(ByteBuffer message) {
        try {
            return new CompoundDataType(message.duplicate().order(message.order()))
                    .getMembers().stream()
                            .anyMatch(member -> member.getDataType().getDataClass() == ARRAY_CLASS
                                    || (member.getDataType() instanceof VariableLength type
                                            && !type.isVariableLengthString()));
        } catch (RuntimeException _) {
            return true;
        }
    }

    /** HDF5 lets a number occupy any bits of its bytes. The readers decode only full-width integers and IEEE 754 floats. */
    static boolean hasStandardBitLayout(DataType dataType) {
        return switch (dataType) {
            case FixedPoint type -> type.getBitPrecision() == type.getSize() * Byte.SIZE;
            case FloatingPoint type -> isIeeeFloat(type);
            default -> true;
        };
    }

    private static int getClassId(ByteBuffer message) {
        return message.get(message.position()) & 0x0F;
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
