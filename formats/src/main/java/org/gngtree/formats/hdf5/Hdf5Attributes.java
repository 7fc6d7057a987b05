package org.gngtree.formats.hdf5;

import io.jhdf.Constants;
import io.jhdf.Utils;
import io.jhdf.dataset.DatasetReader;
import io.jhdf.object.message.AttributeMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.gngtree.formats.hdf5.Hdf5Object.MessageType;

/** Reads the string attributes of one name, without parsing the other attributes of an HDF5 object. */
final class Hdf5Attributes {
    private static final int NAME_OFFSET = 8;
    private static final int SHARED_TYPE_FLAG = 1;

    private Hdf5Attributes() {}

    /** Returns the strings in the attributes called {@code name} in any letter case. Omits those above 4 KiB in a heap. */
    static List<String> listStrings(Hdf5Object object, String name) {
        Hdf5Storage storage = object.getStorage();
        List<ByteBuffer> messages = new ArrayList<>(object.listMessages(MessageType.ATTRIBUTE));
        object.findMessage(MessageType.ATTRIBUTE_INFO).ifPresent(info -> addHeapMessages(storage, info, messages));
        List<String> strings = new ArrayList<>();
        for (ByteBuffer message : messages) {
            if (isStringAttribute(message, name)) {
                AttributeMessage attribute = new AttributeMessage(message.rewind(), storage, new BitSet());
                ByteBuffer data = attribute.getDataBuffer();
                if (data != null) {
                    int count = (int) attribute.getDataSpace().getTotalLength();
                    strings.addAll(List.of(
                            (String[]) DatasetReader.readDataset(attribute.getDataType(), data, count, storage)));
                }
            }
        }
        return strings;
    }

    /** A record of the name index starts with a heap id. */
    private static void addHeapMessages(Hdf5Storage storage, ByteBuffer info, List<ByteBuffer> messages) {
        boolean hasCreationOrder = (info.get(1) & 1) != 0;
        long heapAddress = storage.readAddress(info.position(2 + (hasCreationOrder ? Short.BYTES : 0)));
        if (heapAddress != Constants.UNDEFINED_ADDRESS) {
            Hdf5FractalHeap heap = new Hdf5FractalHeap(storage, heapAddress);
            for (ByteBuffer record : new Hdf5BTree(storage, storage.readAddress(info)).listRecords()) {
                if (Hdf5FractalHeap.isManaged(record)) {
                    messages.add(heap.readObject(record));
                }
            }
        }
    }

    /** The datatype follows the name, which version 1 pads to 8 bytes and version 3 precedes with its encoding. */
    private static boolean isStringAttribute(ByteBuffer message, String name) {
        int version = message.get(0);
        int nameBytes = message.getChar(2);
        message.position(NAME_OFFSET + (version == 3 ? 1 : 0));
        int fieldBytes = version == 1 ? Math.ceilDiv(nameBytes, Long.BYTES) * Long.BYTES : nameBytes;
        return Utils.readUntilNull(Hdf5Storage.readSlice(message, fieldBytes)).equalsIgnoreCase(name)
                && (message.get(1) & SHARED_TYPE_FLAG) == 0
                && Hdf5Types.isString(message);
    }
}
