"""Writes the samples of ParquetColumnsTest and DecoderMemoryTest with pyarrow. Run it in this directory."""

from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

X, Y, BOXES = [0.5, 1.5], [0.25, 1.25], [[10, 20, 30, 40], [50, 60, 70, 80]]
VECTORS = [[0.5, 0.25], [1.5, 1.25]]
SCORES = pa.array([[(1, 7.0), (2, 8.0)], [(2, 9.0), (1, 6.0)]], pa.map_(pa.int32(), pa.float64()))

TABLES = {
    "names": [
        ("examiner", [{"id": "other", "x": 9.5}] * 2),
        ("marks", [[{"id": "first"}, {"id": "second"}]] * 2),
        ("id", ["a", "b"]),
        ("x", X),
        ("Ridge.Width", Y),
        ("data.embedding", VECTORS),
        ("scores", SCORES),
        ("nullable", [{"x": 0.5}, None]),
        ("Key", ["c", "d"]),
        ("KEY", ["e", "f"]),
    ],
    "list-names": [
        ("f", [{"array": vector, "bag": {"values": vector}, "list": {"values": vector}} for vector in VECTORS]),
        ("g.array", VECTORS),
    ],
    "repeated-name": [("x", X), ("x", Y)],
    "nested-list": [("embedding", [[vector] for vector in VECTORS]), ("bbox", BOXES)],
    "decimal-list": [("embedding", [[Decimal("0.5")]] * 2), ("bbox", BOXES)],
    "map": [("x", X), ("y", Y), ("scores", SCORES)],
    "records": [("x", X), ("y", Y), ("entities", [[{"name": "a", "score": 0.5}]] * 2)],
}
for name, columns in TABLES.items():
    table = pa.Table.from_arrays([pa.array(values) for _, values in columns], [name for name, _ in columns])
    pq.write_table(table, f"samples/columns-{name}.parquet", store_schema=False)


def write_large_page(name, tables):
    options = {"compression": "zstd", "use_dictionary": False, "data_page_size": 1 << 30}
    with pq.ParquetWriter(f"samples/{name}.parquet", tables[0].schema, **options) as writer:
        for table in tables:
            writer.write_table(table)


# One page of 64 MiB, like those of DuckDB.
large_table = pa.table({"vector": pa.FixedSizeListArray.from_arrays(np.ones(1 << 24, "f4"), 1024)})
write_large_page("large-page", [large_table[:2000], large_table])
