"""Attributes from sequences and data frames come back unchanged through searches and row reads."""

import datetime
import json
from pathlib import Path

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from conftest import run_gngtree

import gngtree
from gngtree._attributes import AttributeColumn
from gngtree._dates import parse_date

DATE_CASES = Path(__file__).parents[3] / "formats/src/test/resources/date-cases.txt"
ROWS = np.array([[0.5], [1.5], [2.5]])
COLUMNS = {
    "person": ["p7", None, ""],
    "case": [2**60, 2**60 + 1, None],
    "enrolled": [None, datetime.date(2020, 2, 29), datetime.date(1969, 12, 31)],
}
EXPECTED = COLUMNS | {"enrolled": [None, "2020-02-29", "1969-12-31"]}


def create_pandas_frame(columns):
    converted = {"case": pd.array(columns["case"], dtype="Int64"), "enrolled": pd.to_datetime(columns["enrolled"])}
    return pd.DataFrame(columns | converted, index=[9, 4, 0])


def list_attributes(result):
    return {name: values.tolist() for name, values in result.attributes.items()}


@pytest.mark.parametrize("create_frame", [create_pandas_frame, pa.table])
def test_keeps_the_values_of_frames(new_dataset, create_frame):
    frame = create_frame({"x": ROWS[:, 0]} | COLUMNS)
    new_dataset.import_rows(frame, attribute_columns=list(COLUMNS))
    new_dataset.import_rows(frame)
    status = new_dataset.import_rows(ROWS, attributes=create_frame(COLUMNS))

    assert dict(status.attribute_columns) == {"person": "string", "case": "integer", "enrolled": "date"}
    for row_id in range(9):
        assert new_dataset.get_attributes(row_id) == {name: values[row_id % 3] for name, values in EXPECTED.items()}


def test_searches_return_the_requested_attributes(client, new_dataset):
    new_dataset.import_rows([[-9.5]])
    new_dataset.import_rows(ROWS, attributes=COLUMNS | {"enrolled": np.array(COLUMNS["enrolled"], "datetime64[ns]")})
    client.wait_for_build(new_dataset.submit_build().id)

    neighbors = new_dataset.search([[0.5]], 5, attributes=list(COLUMNS))
    assert neighbors.labels is None
    assert list_attributes(neighbors) == {name: [[*values, None, None]] for name, values in EXPECTED.items()}
    assert list_attributes(new_dataset.search_radius([2.5], 2, attributes="case")) == {"case": [None, 2**60 + 1, 2**60]}
    pages = new_dataset.iterate_box_pages([0], [3], page_size=2, attributes="person")
    assert [list_attributes(page) for page in pages] == [{"person": ["p7", None]}, {"person": [""]}]
    assert new_dataset.search_box([0], [3]).attributes == {}
    with pytest.raises(gngtree.ApiError, match="attribute 'finger' is unknown"):
        new_dataset.search_box([0], [3], attributes="finger")


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ([1, 2], "one value for each of the 3 rows"),
        ("abc", "one value for each of the 3 rows"),
        ([1, 2, 2.5], r"\[2\] is 2.5"),
        ([1, 2, 2**63], "64-bit integer"),
        (pd.Series([2**60 + 1, None, 1]), "a float must be an integer below"),
        (pd.to_datetime(["2020-01-01 12:00"] * 3), "a date without a time"),
        (pd.to_datetime(["2020-01-01 19:00"] * 3).tz_localize("America/New_York"), "not at midnight"),
        (["25/12/2019", "01/01/2020", None], "either order"),
        (["2020-01-01", "unknown", None], "is no date"),
        ([None] * 3, "its type is unknown"),
    ],
)
def test_refuses_values_that_would_change(new_dataset, values, message):
    with pytest.raises((TypeError, ValueError, gngtree.ApiError), match=message):
        new_dataset.import_rows(ROWS, attributes={"value": values})
    with pytest.raises(gngtree.NotFoundError):
        new_dataset.get_status()


def test_refuses_text_in_an_integer_column(new_dataset):
    with pytest.raises(gngtree.ApiError, match="attribute 'value' in row 2 is 'three'"):
        new_dataset.import_rows(ROWS, attributes={"value:integer": [1, 2, "three"]})


@pytest.mark.usefixtures("environment")
@pytest.mark.parametrize("source", ["frame", "arrow", "csv", "jsonl", "parquet"])
def test_one_table_gives_the_same_values_from_every_source(new_dataset, tmp_path, source):
    days = pd.to_datetime(["2020-01-01", None, "2020-07-01"])
    frame = pd.DataFrame(
        {
            "x": ROWS[:, 0],
            "key": [1001, np.nan, 7],
            "person": ["p1", np.nan, "p3"],
            "flag": [True, False, True],
            "berlin": days.tz_localize("Europe/Berlin"),
            "utc": days.tz_localize("UTC"),
            "written": ["1 January 2020", None, "01.07.2020"],
            "year_last": ["01/01/2020", None, "01/07/2020"],
        }
    )
    columns = ["key:string", "person", "flag", "berlin", "utc", "written", "year_last:string"]
    path = tmp_path / f"rows.{source}"
    if source in ("frame", "arrow"):
        new_dataset.import_rows(frame if source == "frame" else pa.table(frame), attribute_columns=columns)
    else:
        if source == "jsonl":
            records = frame.astype({"berlin": object, "utc": object}).replace({pd.NaT: None}).to_dict("records")
            path.write_text("".join(json.dumps(record, default=str) + "\n" for record in records))
        else:
            getattr(frame, f"to_{source}")(path, index=False)
        options = ["--attribute-column", ",".join(columns), "--parse-values=true"]
        run_gngtree("dataset", "import", new_dataset.name, path, *options)

    assert [type_name for _, type_name in new_dataset.get_status().attribute_columns] == [
        *["string"] * 3,
        *["date"] * 3,
        "string",
    ]
    assert [list(new_dataset.get_attributes(row_id).values()) for row_id in range(3)] == [
        ["1001", "p1", "true", *["2020-01-01"] * 3, "01/01/2020"],
        [None, None, "false", None, None, None, None],
        ["7", "p3", "true", *["2020-07-01"] * 3, "01/07/2020"],
    ]


def test_refusal_counts_rows_from_the_start_of_the_import(new_dataset):
    values = ["1"] * 199_999 + ["three"]

    with pytest.raises(gngtree.ApiError, match="attribute 'value' in row 199999 is 'three'"):
        new_dataset.import_rows(np.zeros((len(values), 64), np.float32), attributes={"value:integer": values})


def test_logs_the_attributes_that_an_array_lacks(new_dataset, caplog):
    new_dataset.import_rows([[0.5]], attributes={"Person": ["p1"], "finger": [2]})
    assert not caplog.messages

    new_dataset.import_rows([[1.5]], attributes={"person": ["p2"]})

    assert caplog.messages == [f"the attributes ['finger'] of dataset {new_dataset.name} are null in the imported rows"]


@pytest.mark.usefixtures("environment")
def test_timestamps_as_strings_equal_those_of_the_command(new_dataset, tmp_path):
    times = pd.to_datetime(["2020-01-01 13:05:00.0", "2020-01-01 13:05:00.12", "2020-01-01 00:00:00.0"])
    frame = pd.DataFrame({"x": ROWS[:, 0], "local": times, "zoned": times.tz_localize("Europe/Berlin")})
    frame.to_parquet(tmp_path / "rows.parquet")

    new_dataset.import_rows(frame, attribute_columns=["local:string", "zoned:string"])
    run_gngtree("dataset", "import", new_dataset.name, tmp_path / "rows.parquet", "--allow-duplicates")

    assert [list(new_dataset.get_attributes(row_id).values()) for row_id in range(6)] == 2 * [
        ["2020-01-01T13:05:00Z", "2020-01-01T12:05:00Z"],
        ["2020-01-01T13:05:00.120Z", "2020-01-01T12:05:00.120Z"],
        ["2020-01-01", "2019-12-31T23:00:00Z"],
    ]


def test_zoned_midnight_in_a_filter_matches_its_string(new_dataset):
    midnight = pd.Timestamp("2020-01-01", tz="America/New_York")
    new_dataset.import_rows([[0.5]], attributes={"captured:string": [midnight]})

    assert new_dataset.delete_rows({"captured": {"eq": midnight}}).deleted_row_count == 1


def test_zoned_timestamp_follows_the_type_of_its_column(new_dataset):
    midnight = pd.Timestamp("2020-01-01", tz="America/New_York")
    new_dataset.import_rows([[0.5]], attributes={"captured:string": ["unknown"], "Day:date": [midnight]})

    new_dataset.update_rows({"or": [{"day": {"in": [midnight]}}]}, {"captured": midnight, "day": midnight})

    assert list(new_dataset.get_attributes(0).values()) == ["2020-01-01T05:00:00Z", "2020-01-01"]


def test_dates_are_parsed_like_those_of_the_command():
    for line in DATE_CASES.read_text().splitlines():
        text, expected = line.split("|")
        if expected[0].isdigit():
            assert parse_date(text).isoformat() == expected
        else:
            with pytest.raises(ValueError, match=expected):
                parse_date(text)


@pytest.mark.parametrize(
    "create_column",
    [
        lambda values: np.array(values, np.float32),
        lambda values: pd.Series(values, dtype="float32"),
        lambda values: pd.Series(values, dtype="Float32"),
        lambda values: pd.Series(values, dtype="float32[pyarrow]"),
        lambda values: pd.Series(values, dtype="float32").astype("category"),
        lambda values: pa.array(values, pa.float32()),
        lambda values: pl.Series(values, dtype=pl.Float32),
    ],
)
def test_float32_that_may_have_lost_digits_is_refused(create_column):
    def encode_column(values):
        return AttributeColumn("person", "integer", create_column(values)).encode_values(0, len(values))

    assert encode_column([2.0**24 - 1, None]) == [2**24 - 1, None]
    with pytest.raises(ValueError, match=r"below 2\*\*24"):
        encode_column([7.0, 2.0**24])


@pytest.mark.parametrize(
    "column",
    [
        pa.array(pd.Series(pd.period_range("2020-01-31", periods=1))),
        pd.arrays.ArrowExtensionArray(pa.array(pd.Series(pd.period_range("2020-01-31", periods=1)))),
        np.array([10**9], "timedelta64[ns]"),
        np.array([1], "timedelta64[M]"),
        pl.Series([1000], dtype=pl.Duration("ns")),
    ],
)
def test_period_or_duration_is_no_integer(column):
    with pytest.raises(ValueError, match="expected a string, a 64-bit integer"):
        AttributeColumn("value", "integer", column).encode_values(0, 1)


def test_missing_duration_is_null():
    assert AttributeColumn("value", "integer", np.array(["NaT"], "timedelta64[ns]")).encode_values(0, 1) == [None]
