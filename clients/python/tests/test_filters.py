"""Filters through the Python client, the command and a local index, compared with a scan in NumPy."""

import datetime
import json

import numpy as np
import pytest
from conftest import run_gngtree

import gngtree

ROW_COUNT = 5_000
IDS = np.arange(ROW_COUNT)
FIRST_DAY = datetime.date(2020, 1, 1)
COLUMNS = {
    "key": [None if index % 11 == 0 else 2**60 + index % 3 for index in range(ROW_COUNT)],
    "person": [f"p{index // 2}" for index in range(ROW_COUNT)],
    "enrolled": [FIRST_DAY + datetime.timedelta(index % 100) for index in range(ROW_COUNT)],
}
CASES = [
    ({"key": {"eq": 2**60 + 1}}, (IDS % 3 == 1) & (IDS % 11 != 0)),
    ({"key": {"not_in": np.array([2**60 + 1, 2**60 + 2])}}, (IDS % 3 == 0) & (IDS % 11 != 0)),
    ({"key": {"exists": np.False_}, "enrolled": {"lte": FIRST_DAY}}, IDS % 1100 == 0),
    ({"or": [{"person": {"in": {"p7"}}}, {"enrolled": {"gt": "2020-04-08"}}]}, (IDS // 2 == 7) | (IDS % 100 == 99)),
    ({"person": {"eq": "a b&c+é"}}, IDS < 0),
]


@pytest.fixture(scope="module")
def gallery(client, rows):
    dataset = client.get_dataset("filtered")
    dataset.import_rows(rows, attributes=COLUMNS)
    client.wait_for_build(dataset.submit_build(leaf_size=64).id)
    return dataset


def sort_by_distance(rows, selected):
    """Returns the selected ids by their distance from the origin."""
    distances = np.cumsum(np.square(rows.astype(np.float32).astype(np.float64)), axis=1)[:, -1]
    return IDS[selected][np.argsort(distances[selected], kind="stable")].tolist()


@pytest.mark.parametrize(("conditions", "selected"), CASES)
def test_searches_cover_only_the_matching_rows(gallery, rows, conditions, selected):
    expected = sort_by_distance(rows, selected)
    origin = np.zeros(4)

    nearest = gallery.search(origin, 20, filter=conditions, case_id="case 1").ids

    assert nearest[nearest >= 0].tolist() == expected[:20]
    assert gallery.search_radius(origin, 1e6, filter=conditions).ids.tolist() == expected
    assert gallery.search_box(origin - 1e6, origin + 1e6, filter=conditions).ids.tolist() == sorted(expected)
    candidates = gallery.find_candidates(origin, "person", filter=conditions)
    assert [candidate.value for candidate in candidates] == [COLUMNS["person"][index] for index in expected[:1]]
    for row_id in expected[:1]:
        assert gallery.get_attributes(row_id, filter=conditions)["key"] == COLUMNS["key"][row_id]
    with pytest.raises(gngtree.NotFoundError, match="passes the filter"):
        gallery.get_row(int(IDS[~selected][0]), filter=conditions)


def test_invalid_filters_name_the_cause(gallery):
    with pytest.raises(gngtree.ApiError, match="'finger' is unknown"):
        gallery.search(np.zeros(4), 1, filter={"finger": {"eq": 1}})
    with pytest.raises(gngtree.ApiError, match="is null; to match rows without a value"):
        gallery.search(np.zeros(4), 1, filter={"key": {"eq": None}})
    with pytest.raises(ValueError, match=r"filter\['key'\]\['in'\]\[0\] is 1.15"):
        gallery.search(np.zeros(4), 1, filter={"key": {"in": [float(2**60)]}})


def test_commands_agree_on_a_filter(gallery, rows, environment, tmp_path):
    table, queries, index = tmp_path / "rows.csv", tmp_path / "queries.jsonl", tmp_path / "index"
    lines = [
        ",".join([*map(repr, row), "" if key is None else str(key), person])
        for row, key, person in zip(rows.astype(np.float32).tolist(), COLUMNS["key"], COLUMNS["person"], strict=True)
    ]
    table.write_text("\n".join(["a,b,c,d,key,name", *lines]))
    queries.write_text(json.dumps({"type": "knn", "vector": [0, 0, 0, 0], "k": 20}))
    columns = ["--attribute-column", "key", "--label-column", "name"]
    run_gngtree("local", "build", table, *columns, "--output", index, "--leaf-size", 64)
    conditions, selected = CASES[0]

    for command in (["query", gallery.name], ["local", "query", index], ["local", "scan", table, *columns]):
        answer = run_gngtree(*command, "--file", queries, "--filter", json.dumps(conditions))
        assert answer["ids"] == sort_by_distance(rows, selected)[:20]
