"""Writes the samples with NumPy, pandas, pyarrow and h5py, the libraries that users write such files with.

Run it in this directory. The rows must equal those of SampleRows.java.
"""

import struct
import uuid
from pathlib import Path

import fastparquet
import h5py
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

ROW_COUNT, DIMENSION, INVALID_ROW = 300, 4, 123
FLOAT_LIST = pa.list_(pa.float32())

indexes = np.arange(ROW_COUNT * DIMENSION)
rows = (indexes * indexes % 251).reshape(ROW_COUNT, DIMENSION)
labels = [f'<b>"é/{index}"</b>' for index in range(ROW_COUNT)]
rows_with_nan = rows.astype("f4")
rows_with_nan[INVALID_ROW, 2] = np.nan


def write_parquet(name, columns, **options):
    pq.write_table(pa.table(columns), f"samples/{name}.parquet", row_group_size=110, **options)


def write_hdf5(name, matrix, names=labels, libver=None, **options):
    with h5py.File(f"samples/{name}.hdf5", "w", libver=libver) as file:
        file["test"] = rows[:3].astype("f4")
        file["name"] = names
        file.create_dataset("train", data=matrix, **options)


def create_lists(values, list_type=FLOAT_LIST):
    return pa.array(values, list_type)


def replace_invalid_row(row):
    return [*rows.tolist()[:INVALID_ROW], row, *rows.tolist()[INVALID_ROW + 1 :]]


write_parquet("lists", {"id": range(ROW_COUNT), "vector": create_lists(rows.tolist()), "name": labels})
write_parquet(
    "fixed-zstd",
    {"vector": create_lists(rows.tolist(), pa.list_(pa.float64(), DIMENSION))},
    compression="zstd",
    data_page_version="2.0",
)
write_parquet(
    "columns-gzip",
    {f"x{axis}": rows[:, axis].astype(dtype) for axis, dtype in enumerate(["f2", "f8", "u1", "i8"])}
    | {"__index_level_0__": range(ROW_COUNT)},
    compression="gzip",
)
write_parquet("empty", {"vector": create_lists([])})
write_parquet("nan", {"vector": create_lists(rows_with_nan.tolist())})
write_parquet("null", {"vector": create_lists(replace_invalid_row([1, None, 3, 4]))})
write_parquet("short-row", {"vector": create_lists(replace_invalid_row([1, 2, 3]))})
write_hdf5("contiguous", rows.astype("f4"))
write_hdf5("chunked-gzip", rows.astype(">f8"), chunks=(70, 3), compression="gzip", shuffle=True)
write_hdf5("nan", rows_with_nan)
encoded_labels = [label.encode() for label in labels]
write_hdf5("checksums", rows.astype("f4"), np.array(encoded_labels), chunks=(70, 3), shuffle=True, fletcher32=True)
write_hdf5("resizable-rows", rows.astype("u1"), encoded_labels, "latest", chunks=(7, 3), maxshape=(None, DIMENSION))
write_hdf5(
    "resizable-columns", rows.astype("u1"), range(ROW_COUNT), "latest", chunks=(70, 3), maxshape=(ROW_COUNT, None)
)
np.save("samples/bytes.npy", rows.astype("u1"))

table = pa.table({"vector": create_lists(rows.tolist()), "name": labels})
with pq.ParquetWriter("samples/empty-groups.parquet", table.schema) as writer:
    for group in table[:0], table[:100], table[:0], table[100:], table[:0]:
        writer.write_table(group)

write_parquet("brotli", {"vector": create_lists(rows.tolist())}, compression="brotli")
write_parquet("lz4", {"vector": create_lists(rows.tolist())}, compression="lz4")
uuids = pa.array([uuid.UUID(int=(0xFEDC << 112) + index).bytes for index in range(ROW_COUNT)], pa.uuid())
write_parquet("uuid", {"name": uuids, "vector": create_lists(rows.tolist())})
np.save("samples/int32.npy", rows.astype("i4"))
np.save("samples/int64.npy", rows.astype(">i8"))
np.save("samples/stacked.npy", rows.astype("u2")[:, np.newaxis, :])
np.save("samples/vector.npy", rows[1].astype("f4"))
np.savez("samples/stored.npz", rows.astype("i2"), ids=np.arange(ROW_COUNT) - 1, name=encoded_labels)
np.savez_compressed("samples/compressed.npz", name=labels, vectors=rows.astype("f8"))
np.savez_compressed("samples/column-major.npz", np.asfortranarray(rows, "u4"))
np.savez_compressed("samples/two-matrices.npz", train=rows, test=rows[1:2])
pd.DataFrame(rows).to_csv("samples/pandas.csv.gz", compression={"method": "gzip", "mtime": 0})
pd.DataFrame({"name": labels, "vector": list(rows)}).to_json(
    "samples/pandas.jsonl.gz", orient="records", lines=True, compression={"method": "gzip", "mtime": 0}
)


def write_repeated_field(path, declared_row_count):
    """Writes `repeated float vector`, as parquet-protobuf does. A required list has the same pages."""
    schema = pa.schema([pa.field("vector", pa.list_(pa.field("element", pa.float32(), False)), False)])
    pq.write_table(pa.table({"vector": rows.tolist()}, schema), path, row_group_size=110, store_schema=False)
    metadata = fastparquet.ParquetFile(path).fmd
    root, _, repeated_group, element = metadata.schema
    element.name, element.repetition_type = "vector", repeated_group.repetition_type
    metadata.schema = [root, element]
    metadata.num_rows = declared_row_count
    for row_group in metadata.row_groups:
        row_group.columns[0].meta_data[3] = ["vector"]  # Thrift field 3 is path_in_schema.
    contents = path.read_bytes()
    (old_footer_size,) = struct.unpack("<I", contents[-8:-4])
    footer = bytes(metadata.to_bytes())
    path.write_bytes(contents[: -8 - old_footer_size] + footer + struct.pack("<I", len(footer)) + b"PAR1")


write_repeated_field(Path("samples/repeated.parquet"), ROW_COUNT)
write_repeated_field(Path("samples/zero-row-count.parquet"), 0)

# Three rows of dimension 24, whose values count from -9 in steps of 0.25.
wide_rows = (np.arange(72, dtype="f4") / 4 - 9).reshape(3, 24)
pd.DataFrame({"vector": wide_rows.tolist()}).to_csv("samples/wide-lists.csv")
pd.DataFrame({"text": "a b", "vector": wide_rows.tolist()}).to_csv("samples/wide-lists.tsv", sep="\t", index=False)
pd.DataFrame({"text": "a b", "vector": list(wide_rows)}).to_csv("samples/wide-arrays.csv", index=False)
pd.DataFrame({"vector": [list(row) for row in wide_rows]}).to_csv("samples/wide-scalars.csv")
np.savetxt("samples/wide-savetxt.txt", wide_rows, header="model v2 dimension 24", footer="3 rows")
np.savetxt("samples/wide-savetxt.csv", wide_rows, "%g", ",", header="model v2 dimension 24\nlayers 3,4\nrun 1\nseed 2")

timestamps = np.column_stack([rows[:64, 0], 1_700_000_000 + np.arange(64)])
np.save("samples/timestamps-float64.npy", timestamps.astype("f8"))
np.save("samples/timestamps-int32.npy", np.asfortranarray(timestamps, "i4"))
np.savez_compressed("samples/timestamps.npz", timestamps.astype("u8"))
write_parquet("timestamps-float64", {"vector": timestamps.astype("f8").tolist()})
write_parquet("timestamps-int64", {"x": timestamps[:, 0], "y": timestamps[:, 1]})
write_hdf5("timestamps-contiguous", timestamps.astype("f8"), [])
write_hdf5("timestamps-chunked", timestamps, [], chunks=(10, 1))

write_hdf5("angular", np.array([[30, 40, 0, 0], [0, 0, 0, 0.5]], "f4"), [])
with h5py.File("samples/angular.hdf5", "a") as angular_file:
    angular_file.attrs["distance"] = "angular"

keyed = pd.DataFrame({"x": rows[:20, 0] / 4, "y": rows[:20, 1] / 4, "pk": rows[:20, 2]})
keyed.to_parquet("samples/key-column.parquet")
keyed.assign(pk=keyed.pk % 3).set_index("pk").to_parquet("samples/named-index.parquet")

with h5py.File("samples/rare-types.hdf5", "w") as rare_file:
    twelve_bits, shifted, biased = h5py.h5t.STD_I16LE.copy(), h5py.h5t.STD_I32LE.copy(), h5py.h5t.IEEE_F32LE.copy()
    twelve_bits.set_precision(12)
    shifted.set_precision(16)
    shifted.set_offset(8)
    biased.set_ebias(100)
    for name, data_type, shape in [
        ("twelve_bits", twelve_bits, (2, 1)),
        ("shifted", shifted, (2, 1)),
        ("biased", biased, (2, 1)),
        ("shifted_labels", shifted, (2,)),
    ]:
        dataset_id = h5py.h5d.create(rare_file.id, name.encode(), data_type, h5py.h5s.create_simple(shape))
        dataset_id.write(h5py.h5s.ALL, h5py.h5s.ALL, np.reshape([-1, 2], shape))
    for name in "train", "array", "padded", "group/rows":
        rare_file[name] = np.ones((2, 1), "f4")
    rare_file["array"].attrs["distance"] = ["angular"]
    rare_file["padded"].attrs["Distance"] = np.array([[b"angular "]])
    rare_file["group"].attrs["distance"] = "angular"

rare_labels = ["\ufeffa\u00a0b", "\U0001f600"]
np.savez("samples/rare-labels.npz", rows[:2], little=np.array(rare_labels, "<U4"), big=np.array(rare_labels, ">U4"))
write_parquet("rare-labels", {"vector": create_lists(rows[:2].tolist()), "name": rare_labels, "raw": [b"a", b"\xff"]})
