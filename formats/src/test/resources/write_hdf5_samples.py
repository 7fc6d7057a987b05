"""Writes the HDF5 samples of Hdf5LayoutsTest and Hdf5LinksTest. Needs hdf5plugin, and h5py linked with HDF5 2.

Run it in this directory. The rows must equal those of SampleRows.java.
"""

import h5py
import hdf5plugin
import numpy as np

ROW_COUNT, DIMENSION = 300, 4

indexes = np.arange(ROW_COUNT * DIMENSION)
rows = (indexes * indexes % 251).reshape(ROW_COUNT, DIMENSION).astype("u1")
labels = np.array([str(row) for row in range(ROW_COUNT)], h5py.string_dtype())
integer_labels = np.arange(ROW_COUNT, dtype="i2")


def write_filters(file):
    wide_rows = rows.astype("f8")
    file.create_dataset("gzip", data=rows, chunks=(100, 4), compression="gzip")
    file.create_dataset("lzf", data=wide_rows, chunks=(300, 4), compression="lzf")
    file.create_dataset("lz4", data=wide_rows, chunks=(200, 4), shuffle=True, **hdf5plugin.LZ4(1000))
    for codec in "none", "lz4", "zstd":
        options = hdf5plugin.Bitshuffle(128, cname=codec)
        file.create_dataset(f"bitshuffle-{codec}", data=rows.astype("i2"), chunks=(161, 3), **options)
    masked = file.create_dataset("masked", rows.shape, "i2", chunks=(150, 4), shuffle=True)
    masked[:150] = rows[:150]
    masked.id.write_direct_chunk((150, 0), rows[150:].astype("i2").tobytes(), filter_mask=1)
    short = file.create_dataset("short-chunk", rows.shape, "u1", chunks=rows.shape, shuffle=True)
    short.id.write_direct_chunk((0, 0), rows[:-1].tobytes())
    file.create_dataset("scaleoffset", data=rows, chunks=rows.shape, scaleoffset=8)
    file.create_dataset("blosc", data=wide_rows, chunks=rows.shape, **hdf5plugin.Blosc())

    file.create_dataset("labels-lzf", data=labels, chunks=(100,), compression="lzf")
    file.create_dataset("labels-shuffle", data=labels, chunks=(100,), compression="gzip", shuffle=True)
    file.create_dataset("labels-bitshuffle", data=integer_labels, chunks=(300,), **hdf5plugin.Bitshuffle(128))
    file["labels-replacement"] = np.array(["\ufffd".encode()] * ROW_COUNT)
    file["labels-latin1"] = np.array([b"a"] * 299 + [b"\xe9"])
    for name, data in ("unwritten", rows), ("labels-unwritten", integer_labels):
        dataset = file.create_dataset(
            name, data.shape, data.dtype, chunks=(100, *data.shape[1:]), maxshape=(None, *data.shape[1:])
        )
        dataset[:100], dataset[200:] = data[:100], data[200:]


def write_tail(file, name, row_count, chunks, max_shape):
    """Writes only the last rows, so that a small file has the deep levels of a chunk index."""
    dataset = file.create_dataset(name, (row_count, DIMENSION), "u1", chunks=chunks, maxshape=max_shape)
    dataset[-ROW_COUNT:] = rows


def add_siblings(file):
    file.attrs.update(normalized=True, opaque=np.void(b"abc"), scale=1j)
    file["is_valid"] = np.ones(3, bool)
    file["records"] = np.zeros(3, [("key", "i4"), ("value", "c8")])
    file["type"] = np.dtype("u1")
    file.create_dataset("committed", data=rows, dtype=file["type"])
    file.create_dataset("external", rows.shape, "u1", external=[("rows.bin", 0, rows.size)])
    file.create_dataset("never-written", rows.shape, "u1")
    virtual_layout = h5py.VirtualLayout(rows.shape, "u1")
    virtual_layout[:] = h5py.VirtualSource(file["committed"])
    file.create_virtual_dataset("virtual", virtual_layout)


for libver in "earliest", "latest":
    with h5py.File(f"samples/layouts-{libver}.hdf5", "w", libver=(libver, "latest")) as layouts:
        write_filters(layouts)
        add_siblings(layouts)
        write_tail(layouts, "long", 2**31 + 150, (100, 4), None if libver == "earliest" else (None, 4))
        write_tail(layouts, "two-unlimited-axes", ROW_COUNT, (3, 2), (None, None))
        if libver == "latest":
            write_tail(layouts, "fixed-pages", 20_600, (10, 4), (30_000, 4))
            write_tail(layouts, "extensible-pages", 1_321_000, (10, 4), (None, 4))
            for index in range(10):
                layouts["gzip"].attrs[f"table-{index}"] = np.zeros(4200 if index < 2 else 1, "u1")
                layouts["lzf"].attrs[f"flag-{index}"] = True
            layouts["lzf"].attrs["distance"] = "angular"

other_rows = np.zeros((2, DIMENSION), "u1")
LINKS = {
    "soft": {"test": other_rows, "run/é": rows, "alias": h5py.SoftLink("run"), "train": h5py.SoftLink("/alias/é")},
    "only-matrix": {"run/vectors": rows, "alias": h5py.SoftLink("/run/vectors"), "images": np.zeros((2, 2, 2))},
    "group": {"test": other_rows, "run/train": rows},
    "stacked": {"bbox": other_rows, "embedding": rows[:, np.newaxis]},
    "external": {
        "test": rows,
        "train": h5py.ExternalLink("contiguous.hdf5", "train"),
        "other": h5py.ExternalLink("contiguous.hdf5", "/"),
        "indirect": h5py.SoftLink("other/train"),
        "cycle": h5py.SoftLink("cycle"),
        "dangling": h5py.SoftLink("nowhere"),
    },
}
for name, members in LINKS.items():
    with h5py.File(f"samples/links-{name}.hdf5", "w", libver="latest") as links:
        links.update(members)
