"""Writes the Parquet and HDF5 samples with pyarrow and h5py, the libraries that users write such files with.

Run it in this directory. The rows must equal those of SampleRows.java.
"""

import h5py
import numpy as np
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
