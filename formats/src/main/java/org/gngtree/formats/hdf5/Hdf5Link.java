package org.gngtree.formats.hdf5;

import io.jhdf.Constants;
import io.jhdf.GroupSymbolTableNode;
import io.jhdf.LocalHeap;
import io.jhdf.SymbolTableEntry;
import io.jhdf.Utils;
import io.jhdf.btree.BTreeV1;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.formats.hdf5.Hdf5Object.MessageType;

/** A member of an HDF5 group. */
sealed interface Hdf5Link {
    String name();

    /** Names the object whose header is at {@code address}. */
    record Hard(String name, long address) implements Hdf5Link {}

    /** Names the object at {@code path} in the same file. */
    record Soft(String name, String path) implements Hdf5Link {}

    /** Names an object in another file, or is of a user-defined type. It is never followed. */
    record External(String name) implements Hdf5Link {}

    /** Returns the members of {@code object}, without reading their headers. Only a group has any. */
    static List<Hdf5Link> listLinks(Hdf5Object object) {
        Hdf5Storage storage = object.getStorage();
        List<Hdf5Link> links = new ArrayList<>();
        object.findMessage(MessageType.SYMBOL_TABLE).ifPresent(message -> addTableLinks(storage, message, links));
        object.findMessage(MessageType.LINK_INFO).ifPresent(message -> addHeapLinks(storage, message, links));
        object.listMessages(MessageType.LINK).forEach(message -> links.add(parseLink(storage, message)));
        return links;
    }

    private static void addTableLinks(Hdf5Storage storage, ByteBuffer message, List<Hdf5Link> links) {
        BTreeV1 tree = BTreeV1.createGroupBTree(storage, storage.readAddress(message));
        ByteBuffer strings = new LocalHeap(storage, storage.readAddress(message)).getDataBuffer();
        for (long nodeAddress : tree.getChildAddresses()) {
            for (SymbolTableEntry entry : new GroupSymbolTableNode(storage, nodeAddress).getSymbolTableEntries()) {
                String name = Utils.readUntilNull(strings.position(entry.getLinkNameOffset()));
                links.add(
                        entry.getLinkValueOffset() < 0
                                ? new Hard(name, entry.getObjectHeaderAddress())
                                : new Soft(name, Utils.readUntilNull(strings.position(entry.getLinkValueOffset()))));
            }
        }
    }

    /** A record of the name index is a hash and a heap id. */
    private static void addHeapLinks(Hdf5Storage storage, ByteBuffer linkInfo, List<Hdf5Link> links) {
        boolean hasCreationOrder = (linkInfo.get(1) & 1) != 0;
        long heapAddress = storage.readAddress(linkInfo.position(2 + (hasCreationOrder ? Long.BYTES : 0)));
        if (heapAddress != Constants.UNDEFINED_ADDRESS) {
            Hdf5FractalHeap heap = new Hdf5FractalHeap(storage, heapAddress);
            for (ByteBuffer record : new Hdf5BTree(storage, storage.readAddress(linkInfo)).listRecords()) {
                links.add(parseLink(storage, heap.readObject(record.position(Integer.BYTES))));
            }
        }
    }

    /** The flags declare a link type, a creation order, a character set, and the size of the name's length. */
    private static Hdf5Link parseLink(Hdf5Storage storage, ByteBuffer message) {
        int flags = message.position(1).get();
        int type = (flags & 0x08) == 0 ? 0 : message.get();
        Hdf5Storage.skipBytes(message, ((flags & 0x04) == 0 ? 0 : Long.BYTES) + ((flags & 0x10) == 0 ? 0 : 1));
        String name = readString(message, 1 << (flags & 3));
        return switch (type) {
            case 0 -> new Hard(name, storage.readAddress(message));
            case 1 -> new Soft(name, readString(message, Short.BYTES));
            default -> new External(name);
        };
    }

    private static String readString(ByteBuffer message, int lengthBytes) {
        int byteCount = (int) Hdf5Storage.readInteger(message, lengthBytes);
        return StandardCharsets.UTF_8
                .decode(Hdf5Storage.readSlice(message, byteCount))
                .toString();
    }
}
