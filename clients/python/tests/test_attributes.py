"""Attributes from sequences and data frames come back unchanged through searches and row reads."""

import datetime

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import gngtree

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
        ([True, False, True], r"\[0\] is True"),
        (pd.Series([2**60 + 1, None, 1]), "a float must be an integer below"),
        (pd.to_datetime(["2020-01-01 12:00"] * 3), "a date without a time"),
        (["a", "b", 3], "the column has the type string"),
        ([1, 2, "three"], "attribute 'value' in row 2 of chunk 0 is 'three'"),
        ([None] * 3, "its type is unknown"),
    ],
)
def test_refuses_values_that_would_change(new_dataset, values, message):
    with pytest.raises((TypeError, ValueError, gngtree.ApiError), match=message):
        new_dataset.import_rows(ROWS, attributes={"value": values})
    with pytest.raises(gngtree.NotFoundError):
        new_dataset.get_status()
