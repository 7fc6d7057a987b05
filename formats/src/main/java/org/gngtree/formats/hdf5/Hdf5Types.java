package org.gngtree.formats.hdf5;

import io.jhdf.object.datatype.DataType;
import io.jhdf.object.datatype.FixedPoint;
import io.jhdf.object.datatype.FloatingPoint;
import io.jhdf.object.datatype.StringData;
import java.nio.ByteBuffer;

/** Classifies HDF5 datatype messages, so that jHDF parses only numbers and strings. */
final class Hdf5Types {
    private static final int OPAQUE_CLASS = 5;
    private static final int COMPOUND_CLASS = 6;
    private static final int ENUMERATION_CLASS = 8;
    private static final int VARIABLE_LENGTH_CLASS = 9;
    private static final int ARRAY_CLASS = 10;
    private static final int COMPLEX_CLASS = 11;
    private static final int VARIABLE_LENGTH_STRING = 1;
    private static final int OLD_MEMBER_SHAPE_BYTES = 28;

    /** The size of the properties of the first classes: integer, float, time, string and bit field. */
    private static final int[] PROPERTY_BYTES = {4, 12, 2, 0, 4};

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
        return findArray(message.duplicate().order(message.order()));
    }

    /** Reads a datatype up to its first array, or else to its end. jHDF cannot parse the versions above 3. */
    private static boolean findArray(ByteBuffer message) {
        if (getClassId(message) == ARRAY_CLASS
                || (getClassId(message) == VARIABLE_LENGTH_CLASS && !isString(message))) {
            return true;
        }
        int classId = getClassId(message);
        int header = message.getInt();
        int version = (header >> 4) & 0x0F;
        int memberCount = (header >> Byte.SIZE) & 0xFFFF;
        int elementBytes = message.getInt();
        switch (classId) {
            case COMPOUND_CLASS -> {
                int offsetBytes = version < 3
                        ? Integer.BYTES
                        : Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(elementBytes), Byte.SIZE);
                for (int member = 0; member < memberCount; member++) {
                    skipName(message, version);
                    if (findArray(Hdf5Storage.skipBytes(
                            message, offsetBytes + (version == 1 ? OLD_MEMBER_SHAPE_BYTES : 0)))) {
                        return true;
                    }
                }
            }
            case ENUMERATION_CLASS -> {
                findArray(message);
                for (int member = 0; member < memberCount; member++) {
                    skipName(message, version);
                }
                Hdf5Storage.skipBytes(message, (long) memberCount * elementBytes);
            }
            case VARIABLE_LENGTH_CLASS, COMPLEX_CLASS -> findArray(message);
            case OPAQUE_CLASS -> Hdf5Storage.skipBytes(message, memberCount & 0xFF);
            default -> Hdf5Storage.skipBytes(message, classId < PROPERTY_BYTES.length ? PROPERTY_BYTES[classId] : 0);
        }
        return false;
    }

    /** Before version 3, a name and its terminator are padded to 8 bytes. */
    private static void skipName(ByteBuffer message, int version) {
        int length = 1;
        while (message.get() != 0) {
            length++;
        }
        Hdf5Storage.skipBytes(message, version < 3 ? Math.floorMod(-length, Long.BYTES) : 0);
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
