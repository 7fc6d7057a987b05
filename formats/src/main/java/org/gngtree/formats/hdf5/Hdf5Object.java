package org.gngtree.formats.hdf5;

import io.jhdf.exceptions.HdfException;
import io.jhdf.exceptions.UnsupportedHdfException;
import io.jhdf.object.message.DataSpace;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The header of an HDF5 group, dataset or committed datatype. A message is parsed only on request, because jHDF's
 * headers fail on any attribute, datatype or layout that it does not know.
 */
final class Hdf5Object {
    private static final int V1_PREFIX_BYTES = 16;
    private static final int V2_CREATION_ORDER_FLAG = 0x04;
    private static final int V2_PHASE_CHANGE_FLAG = 0x10;
    private static final int V2_TIMES_FLAG = 0x20;
    private static final int SHARED_MESSAGE_FLAG = 0x02;
    private static final int COMMITTED_MESSAGE_TYPE = 2;

    private final Hdf5Storage storage;
    private final long address;
    private final List<Message> messages = new ArrayList<>();

    /** The types of header message that the readers use. */
    enum MessageType {
        DATASPACE(0x01),
        LINK_INFO(0x02),
        DATATYPE(0x03),
        LINK(0x06),
        EXTERNAL_FILES(0x07),
        LAYOUT(0x08),
        FILTER_PIPELINE(0x0B),
        ATTRIBUTE(0x0C),
        CONTINUATION(0x10),
        SYMBOL_TABLE(0x11),
        ATTRIBUTE_INFO(0x15);

        private final int id;

        MessageType(int id) {
            this.id = id;
        }
    }

    private record Message(int typeId, boolean isShared, ByteBuffer body) {
        ByteBuffer getBody() {
            return body.slice().order(ByteOrder.LITTLE_ENDIAN);
        }
    }

    Hdf5Object(Hdf5Storage storage, long address) {
        this.storage = storage;
        this.address = address;
        ByteBuffer prefix = storage.map(address, V1_PREFIX_BYTES);
        boolean isVersion1 = prefix.get(0) == 1;
        int flags = isVersion1 ? 0 : prefix.get(Hdf5Storage.SIGNATURE_BYTES + 1);
        addMessages(
                isVersion1 ? storage.map(address + V1_PREFIX_BYTES, prefix.getInt(8)) : readVersion2Block(flags),
                isVersion1,
                flags);

        Set<Long> blockAddresses = new HashSet<>();
        for (int index = 0; index < messages.size(); index++) {
            if (messages.get(index).typeId == MessageType.CONTINUATION.id) {
                ByteBuffer body = messages.get(index).getBody();
                long blockAddress = storage.readAddress(body);
                long byteCount = storage.readLength(body);
                if (!blockAddresses.add(blockAddress)) {
                    throw new HdfException("the object header at address " + address + " has a cycle");
                }
                long messageBytes = byteCount - Hdf5Storage.SIGNATURE_BYTES - Hdf5Storage.CHECKSUM_BYTES;
                addMessages(
                        isVersion1
                                ? storage.map(blockAddress, byteCount)
                                : storage.readCheckedBlock(blockAddress, "OCHK", messageBytes),
                        isVersion1,
                        flags);
            }
        }
    }

    Hdf5Storage getStorage() {
        return storage;
    }

    long getAddress() {
        return address;
    }

    boolean isDataset() {
        return hasMessage(MessageType.LAYOUT);
    }

    boolean hasMessage(MessageType type) {
        return messages.stream().anyMatch(message -> message.typeId == type.id);
    }

    DataSpace readDataSpace() {
        return DataSpace.readDataSpace(requireMessage(MessageType.DATASPACE), storage.getSuperblock());
    }

    List<ByteBuffer> listMessages(MessageType type) {
        return messages.stream()
                .filter(message -> message.typeId == type.id)
                .map(message -> message.isShared ? readSharedMessage(message) : message.getBody())
                .toList();
    }

    Optional<ByteBuffer> findMessage(MessageType type) {
        return listMessages(type).stream().findFirst();
    }

    ByteBuffer requireMessage(MessageType type) {
        return findMessage(type)
                .orElseThrow(
                        () -> new HdfException("the object at address " + address + " has no " + type + " message"));
    }

    private ByteBuffer readVersion2Block(int flags) {
        int sizeOffset = 2 + ((flags & V2_TIMES_FLAG) == 0 ? 0 : 16) + ((flags & V2_PHASE_CHANGE_FLAG) == 0 ? 0 : 4);
        int sizeBytes = 1 << (flags & 3);
        ByteBuffer prefix = storage.readBlock(address, "OHDR", sizeOffset + sizeBytes);
        long messageBytes = Hdf5Storage.readInteger(prefix.position(sizeOffset), sizeBytes);
        return storage.readCheckedBlock(address, "OHDR", prefix.limit() + messageBytes)
                .position(prefix.limit());
    }

    /** A message starts with its type, size and flags, followed by reserved bytes or its creation order. */
    private void addMessages(ByteBuffer block, boolean isVersion1, int headerFlags) {
        int typeBytes = isVersion1 ? 2 : 1;
        int paddingBytes = isVersion1 ? 3 : (headerFlags & V2_CREATION_ORDER_FLAG) == 0 ? 0 : 2;
        while (block.remaining() >= typeBytes + Short.BYTES + 1 + paddingBytes) {
            int typeId = (int) Hdf5Storage.readInteger(block, typeBytes);
            int byteCount = block.getChar();
            boolean isShared = (block.get() & SHARED_MESSAGE_FLAG) != 0;
            Hdf5Storage.skipBytes(block, paddingBytes);
            messages.add(new Message(typeId, isShared, Hdf5Storage.readSlice(block, byteCount)));
        }
    }

    /** A dataset of a committed datatype refers to the message in that datatype's header. */
    private ByteBuffer readSharedMessage(Message reference) {
        ByteBuffer body = reference.getBody();
        int version = body.get();
        int type = body.get();
        if (version != 2 && !(version == 3 && type == COMMITTED_MESSAGE_TYPE)) {
            throw new UnsupportedHdfException("a table of shared header messages");
        }
        return new Hdf5Object(storage, storage.readAddress(body))
                .messages.stream()
                        .filter(message -> message.typeId == reference.typeId && !message.isShared)
                        .findFirst()
                        .orElseThrow(() -> new HdfException("a shared message of address " + address + " is missing"))
                        .getBody();
    }
}
