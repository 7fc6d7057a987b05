"""Writes the tables of SchemaBindingTest and AttributeColumnsTest in every format. Run it in this directory."""

import datetime

import h5py
import numpy as np
import pandas as pd

TABLES = {
    "plain": {"width": [1.5, 3.5], "height": [2.5, 4.5]},
    "shuffled": {"note": ["p", "q"], " HEIGHT ": [2.5, 4.5], "Name": ["a", "b"], "Width": [1.5, 3.5]},
    "renamed": {"height": [2.5, 4.5], "Breite": [1.5, 3.5]},
    "repeated": {"width": [1.5, 3.5], "height": [2.5, 4.5], "Width": [0.5, 0.25]},
    "integers": {"examiner": [7, 3], "width": [1.5, 3.5], "height": [2.5, 4.5]},
    "large": {"width": [1.5, 3.5], "height": [2, 2**24 + 1]},
    "embedding": {"id": [7, 3], "Embedding": [[1.5, 2.5], [3.5, 4.5]]},
    "box": {"id": [7, 3], "box": [[1.5, 2.5], [3.5, 4.5]]},
    "attributes": {
        "x": [0.5, 1.5, 2.5],
        "person": pd.array([2**63 - 1, None, -(2**63)], "Int64"),
        "site": ["007", "Łódź", None],
        "enrolled": [None, datetime.date(2020, 1, 31), datetime.date(1969, 12, 31)],
        "finger": [1, 10, np.nan],
        "seen": pd.to_datetime(["2020-01-31", None, "2021-02-01"]),
        "score": [0.5, 1, 2],
    },
}

for table_name, columns in TABLES.items():
    frame = pd.DataFrame(columns)
    frame.to_csv(f"samples/schema-{table_name}.csv", index=False)
    frame.to_json(f"samples/schema-{table_name}.jsonl", orient="records", lines=True, date_format="iso")
    frame.to_parquet(f"samples/schema-{table_name}.parquet", store_schema=False)

pd.DataFrame({"x": [0.5, 1.5], "site": [None, None]}).to_parquet("samples/schema-null-type.parquet", store_schema=False)

arrays = {
    "x": np.array([[0.5], [1.5], [2.5]]),
    "person": np.array([2**63 - 1, 0, -(2**63)]),
    "site": np.array([b"007", b"12", b"3"]),
    "finger": np.array([1, 10, np.nan]),
}
dates = ["2020-01-31", "1969-12-31", "2021-02-01"]
np.savez("samples/schema-attributes.npz", enrolled=np.array(dates, "datetime64[D]"), **arrays)
with h5py.File("samples/schema-attributes.hdf5", "w") as file:
    file.update(arrays, enrolled=np.array(dates, "S"))
