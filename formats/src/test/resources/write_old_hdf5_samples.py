"""Writes the samples of RareFormsTest with the layout messages of HDF5 before 1.6.3, which h5py reads but cannot write.

Run it in this directory. The rows must equal those of SampleRows.java.
"""

import struct
from pathlib import Path

import h5py
import numpy as np

LAYOUT_MESSAGE, NIL_MESSAGE = 8, 0
OBJECT_PREFIX_BYTES, MESSAGE_HEADER = 16, struct.Struct("<HH4x")

indexes = np.arange(300 * 4)
rows = (indexes * indexes % 251).reshape(300, 4).astype("u1")


def find_message(contents, position, expected_type):
    """Returns the position and the size of the first message of `expected_type` from `position`."""
    while True:
        message_type, size = MESSAGE_HEADER.unpack_from(contents, position)
        if message_type == expected_type:
            return position, size
        position += MESSAGE_HEADER.size + size


for version, chunks in (1, (128, 3)), (2, None):
    path = Path(f"samples/layout-version-{version}.hdf5")
    with h5py.File(path, "w", libver="earliest") as file:
        dataset = file.create_dataset("train", data=rows, chunks=chunks)
        start = h5py.h5o.get_info(dataset.id).addr + OBJECT_PREFIX_BYTES
    data = bytearray(path.read_bytes())
    layout_position, layout_size = find_message(data, start, LAYOUT_MESSAGE)
    nil_position, nil_size = find_message(data, start, NIL_MESSAGE)
    (address,) = struct.unpack_from("<3xQ" if chunks else "<2xQ", data, layout_position + MESSAGE_HEADER.size)

    # The old message is longer, so it replaces the object header's unused space.
    MESSAGE_HEADER.pack_into(data, layout_position, NIL_MESSAGE, layout_size)
    MESSAGE_HEADER.pack_into(data, nil_position, LAYOUT_MESSAGE, nil_size)
    fields = version, rows.ndim + 1, 2 if chunks else 1, address, *(chunks or rows.shape), rows.itemsize
    struct.pack_into("<3B5xQ3I", data, nil_position + MESSAGE_HEADER.size, *fields)
    path.write_bytes(data)
    with h5py.File(path) as file:
        np.testing.assert_array_equal(file["train"], rows)
