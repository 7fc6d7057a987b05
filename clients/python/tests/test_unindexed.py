"""Searches that include the rows which no version has."""

import numpy as np
import pytest

from gngtree import ApiError, NotFoundError


def test_rows_are_found_before_their_build(client, new_dataset):
    new_dataset.import_rows([[0.5], [1.5]], ["a", "b"], attributes={"finger": [1, 2]})
    with pytest.raises(NotFoundError):
        new_dataset.search([0], 1)
    neighbors = new_dataset.search([0], 2, include_unindexed=True)
    assert (neighbors.version, neighbors.ids.tolist()) == (0, [0, 1])

    version = client.wait_for_build(new_dataset.submit_build().id).version
    new_dataset.import_rows([[0.25], [3.5]], ["c", "d"], attributes={"finger": [2, 2]})
    assert new_dataset.search([0], 1).ids.tolist() == [0]
    assert new_dataset.search(np.zeros((600, 1)), 1, include_unindexed=True).ids.tolist() == [[2]] * 600
    hits = new_dataset.search_radius([0], 9, filter={"finger": {"eq": 2}}, include_unindexed=True)
    assert hits.ids.tolist() == [2, 1, 3]
    assert new_dataset.search_box([0], [1], include_unindexed=True).ids.tolist() == [0, 2]
    pages = new_dataset.iterate_box_pages([0], [9], page_size=1, include_unindexed=True)
    assert [page.ids.tolist() for page in pages] == [[0], [1], [2], [3]]
    assert new_dataset.find_candidates([[3.25]], "label", include_unindexed=True)[0].value == "d"
    with pytest.raises(ApiError, match="either 'version' or 'include_unindexed'"):
        new_dataset.search([0], 1, version=version, include_unindexed=True)


def test_search_reads_an_iterator_of_attribute_names_once(new_dataset):
    new_dataset.import_rows([[0.5]], attributes={"finger": [7]})

    neighbors = new_dataset.search([0], 1, attributes=iter(["finger"]), include_unindexed=True)

    assert neighbors.attributes["finger"].tolist() == [7]
