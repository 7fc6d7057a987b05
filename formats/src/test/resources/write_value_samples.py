"""Writes the samples of AttributeValuesTest, ArrayColumnsTest and EqualValuesIT. Run it in this directory."""

import json

import h5py
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

days = pd.to_datetime(["2020-01-01", None, "2020-07-01"])
frame = pd.DataFrame(
    {
        "x": [0.5, 1.5, 2.5],
        "key": [1001, np.nan, 7],
        "person": ["p1", np.nan, "p3"],
        "flag": [True, False, True],
        "enrolled": days.tz_localize("Europe/Berlin"),
    }
)
frame.to_csv("samples/values.csv", index=False, na_rep="NA")
frame.to_parquet("samples/values.parquet")
with open("samples/values.jsonl", "w") as lines:
    for record in frame.assign(enrolled=frame["enrolled"].astype(str)).to_dict("records"):
        print(json.dumps(record), file=lines)

arrays = {
    "x": frame[["x"]].to_numpy(),
    "key": frame["key"].to_numpy(),
    "person": np.array(["p1", None, "p3"]).astype(str),
}
np.savez("samples/values.npz", flag=frame["flag"].to_numpy(), enrolled=days.to_numpy(), **arrays)
with h5py.File("samples/values.hdf5", "w") as file:
    file.update(
        arrays | {"person": arrays["person"].astype("S")},
        flag=np.array(["true", "false", "true"], "S"),
        enrolled=np.array(["1 January 2020", "", "01.07.2020"], "S"),
    )

# 19:00 in New York is midnight in UTC. The file has no metadata of pandas.
evening = pa.array(pd.to_datetime(["2020-01-01 19:00"]).tz_localize("America/New_York"))
midnight = pa.array(pd.to_datetime(["2020-01-01"]).tz_localize("Asia/Kolkata"))
local_noon = pa.array(pd.to_datetime(["2020-01-01 12:00"]))
visit = pa.StructArray.from_arrays([midnight], ["day"])
pq.write_table(
    pa.table({"x": [0.5], "evening": evening, "noon": local_noon, "visit": visit}), "samples/values-times.parquet"
)
pq.write_table(
    pa.table({"x": frame["x"], "enrolled": days}),
    "samples/values-int96.parquet",
    use_deprecated_int96_timestamps=True,
    store_schema=False,
)

np.save("samples/values-matrix.npy", [[9.5]])
np.savez("samples/values-matrix.npz", x=[[9.5]])
with h5py.File("samples/values-matrix.hdf5", "w") as file:
    file["x"] = [[9.5]]

np.savez(
    "samples/values-text.npz", x=arrays["x"], key=arrays["key"].astype(str), flag=frame["flag"].to_numpy().astype(str)
)
pq.write_table(
    pa.table({"x": [0.5], "day": pa.array([pd.Timestamp("2020-01-01 05:00Z")], pa.timestamp("us", "EST"))}),
    "samples/values-short-zone.parquet",
)
periods = {"day": pd.period_range("2020-01-31", periods=1, freq="D"), "age": pd.to_timedelta(["1 day"])}
pd.DataFrame({"x": [0.5], "key": [7], **periods}).to_parquet("samples/values-periods.parquet")
