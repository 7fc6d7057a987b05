"""Candidate lists through the Python client and the command, compared with votes that NumPy counts."""

import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np
import pytest
from conftest import run_gngtree

import gngtree

ROW_COUNT = 5_000
COLUMNS = {
    "person": [None if index % 11 == 0 else 2**60 + index % 40 for index in range(ROW_COUNT)],
    "finger": [f"f{index % 3}" for index in range(ROW_COUNT)],
}


@pytest.fixture(scope="module")
def gallery(client, rows):
    dataset = client.get_dataset("grouped")
    dataset.import_rows(rows, attributes=COLUMNS)
    client.wait_for_build(dataset.submit_build(leaf_size=64).id)
    return dataset


def count_votes(rows, vectors, values, k, max_distance=np.inf):
    """Returns each group's value, score and matches, in the order of an answer."""
    matches = defaultdict(list)
    for index, vector in enumerate(vectors):
        distances = np.cumsum(np.square(rows.astype(np.float32).astype(np.float64) - vector), axis=1)[:, -1]
        for row_id in np.argsort(distances, kind="stable")[:k].tolist():
            if values[row_id] is not None and distances[row_id] <= max_distance * max_distance:
                matches[values[row_id]].append([index, row_id])
    groups = [(value, len({index for index, _ in pairs}), pairs) for value, pairs in matches.items()]
    return sorted(groups, key=lambda group: (-group[1], group[0]))


def create_probes(count):
    return np.random.default_rng(2).uniform(-1, 1, (count, 4)).astype(np.float32)


@pytest.mark.parametrize(("k", "max_distance"), [(1, np.inf), (30, 0.2)])
def test_equals_the_votes_of_a_scan(gallery, rows, k, max_distance):
    vectors = create_probes(600)

    candidates = gallery.find_candidates(
        vectors, "person", k=k, max_distance=max_distance, limit=30, include_matches=True
    )

    actual = [(candidate.value, candidate.score, candidate.matches.tolist()) for candidate in candidates]
    assert actual == count_votes(rows, vectors, COLUMNS["person"], k, max_distance)[:30]
    assert (candidates.version, candidates.revision) == (1, gallery.get_status().revision)


@pytest.mark.usefixtures("environment")
def test_command_and_client_agree_on_several_columns(gallery, tmp_path):
    vectors = create_probes(50)
    np.save(tmp_path / "print.npy", vectors)

    expected = gallery.find_candidates(vectors, ["finger", "person"], k=2, limit=200)
    options = ["--group-by", "finger", "--group-by", "person", "--k", 2, "--limit", 200]
    reply = run_gngtree("candidates", gallery.name, "--file", tmp_path / "print.npy", *options)

    assert [gngtree.Candidate(tuple(entry["value"]), entry["score"]) for entry in reply["candidates"]] == expected
    assert {None, 2**60, 2**60 + 1} <= {candidate.value[1] for candidate in expected}


def test_refuses_invalid_requests(gallery):
    with pytest.raises(ValueError, match="1 to 10000 vectors"):
        gallery.find_candidates(create_probes(10_001), "person")
    with pytest.raises(gngtree.ApiError, match="the version has no labels"):
        gallery.find_candidates(create_probes(1), "label")


@pytest.mark.usefixtures("environment")
def test_first_example_of_the_readme_identifies_the_person():
    readme = (Path(__file__).parents[3] / "README.md").read_text()
    example = re.search(r"```python\n(.*?)```", readme, re.DOTALL).group(1)

    output = subprocess.check_output([sys.executable, "-c", example], text=True, timeout=300)

    assert output.startswith("Candidate(value='p7', ")
    assert f"# {output.strip()}" in example
