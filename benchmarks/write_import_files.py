"""Writes the same rows in every input format, to measure import rates: write_import_files.py DIRECTORY ROW_COUNT.

Requires numpy, pyarrow and h5py. The rows are 64 standard normal float32 values; .bvecs has random bytes instead.
"""

import sys
from pathlib import Path

import h5py
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

DIMENSION = 64

directory, row_count = Path(sys.argv[1]), int(sys.argv[2])
directory.mkdir(parents=True, exist_ok=True)
generator = np.random.default_rng(1)
rows = generator.standard_normal((row_count, DIMENSION), dtype="f4")
prefixes = np.full((row_count, 1), DIMENSION, "<i4")

(directory / "rows.fbin").write_bytes(np.array(rows.shape, "<u4").tobytes() + rows.tobytes())
np.hstack([prefixes.view("f4"), rows]).tofile(directory / "rows.fvecs")
np.hstack([prefixes.view("u1"), generator.integers(0, 256, rows.shape, "u1")]).tofile(directory / "rows.bvecs")
np.save(directory / "rows.npy", rows)
for name, compression in [("rows.hdf5", None), ("rows-gzip.hdf5", "gzip")]:
    with h5py.File(directory / name, "w") as file:
        file.create_dataset("train", data=rows, compression=compression)
vectors = pa.FixedSizeListArray.from_arrays(rows.ravel(), DIMENSION)
pyarrow.parquet.write_table(pa.table({"vector": vectors}), directory / "rows.parquet")
pyarrow.csv.write_csv(pa.table({f"x{axis}": rows[:, axis] for axis in range(DIMENSION)}), directory / "rows.csv")
with open(directory / "rows.csv") as csv_file, open(directory / "rows.jsonl", "w") as json_file:
    next(csv_file)
    json_file.writelines(f'{{"vector": [{line.rstrip()}]}}\n' for line in csv_file)
