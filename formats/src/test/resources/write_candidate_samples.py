"""Writes the samples of VectorCandidatesTest. Run it in this directory."""

import h5py
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

VECTORS, BOXES = np.array([[0.5, 0.25], [1.5, 1.25]], "f4"), np.array([[10, 20], [30, 40]], "u1")

with h5py.File("samples/candidates-pandas.hdf5", "w", libver="latest") as file:
    file.update({"df/block0_values": VECTORS, "df/block0_items": [b"y", b"x"]})
    file["df"].attrs["pandas_type"] = np.bytes_("frame")

RECORDS = np.array([(1, vector) for vector in VECTORS], [("id", "i4"), ("embedding", "f4", 2)])
METADATA = np.zeros(2, [("id", "i4"), ("name", "S4")])
SCALAR_FIELDS = [(code, code) for code in ("i4", "f8", "S300", "bool", "c8", "V3")] + [("text", h5py.string_dtype())]
for name, libver in ("records", "earliest"), ("records-latest", "latest"):
    with h5py.File(f"samples/candidates-{name}.hdf5", "w", libver=libver) as file:
        file["box"] = BOXES
        file.create_dataset("other", (2,), [*SCALAR_FIELDS, ("embedding", "f4", 2)])
        file.create_dataset("metadata", (2,), SCALAR_FIELDS)
np.savez_compressed("samples/candidates-records.npz", box=BOXES, other=RECORDS, metadata=METADATA)

NAMES, NUMBERS = np.array([None, "a"], object), np.array([0.5, 1], object)
for name, vector in {"arrays": VECTORS[0], "lists": VECTORS[0].tolist(), "tuples": (0.5, 0.25)}.items():
    other = np.array([None, np.nan, vector], object)
    np.savez_compressed(f"samples/candidates-{name}.npz", box=BOXES, other=other, names=NAMES, numbers=NUMBERS)
other, tags = np.array([[], [0.5, 0.25]], object), np.array([[], ["a", "b"]], object)
np.savez_compressed("samples/candidates-empty-first.npz", box=BOXES, other=other, tags=tags)

table = pa.table({"name": ["a (1)", "b"], "other": [None, "[0.5, 0.25]"], "box": BOXES.tolist()})
pq.write_table(table, "samples/candidates-text.parquet", store_schema=False)

table = pa.table({"text": ["Results", "0.5 1.25 2.5"], "box": BOXES.tolist()})
pq.write_table(table, "samples/candidates-prose.parquet", store_schema=False)

table = pa.table({"other": pa.array([None, "[0.5, 0.25]"], pa.json_()), "box": BOXES.tolist()})
pq.write_table(table, "samples/candidates-json.parquet", store_schema=False)

table = pa.table({"other": ["[0.5, 0.25]", "a" * (32 << 20)], "box": BOXES.tolist()})
pq.write_table(table, "samples/candidates-large-text.parquet", compression="zstd", store_schema=False)
