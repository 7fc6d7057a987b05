"""The revisions of answers, and the `min_revision` that the client sends."""

import json
from unittest.mock import Mock

import pytest

from gngtree import UnavailableError
from gngtree._revisions import KnownRevisions


def test_searches_name_their_revision_and_send_the_highest_one(cluster, new_dataset, monkeypatch):
    client = cluster.create_client(retry_timeout=0)
    dataset = client.get_dataset(new_dataset.name)
    first_revision = dataset.import_rows([[1]]).revision
    assert client.wait_for_build(dataset.submit_build().id).revision == first_revision
    revision = dataset.import_rows([[2]]).revision
    assert revision == first_revision + 1
    spy = Mock(wraps=client._caller.execute_request)
    monkeypatch.setattr(client._caller, "execute_request", spy)

    for search, argument in ((dataset.search, 1), (dataset.search_radius, 5), (dataset.search_box, [5])):
        assert search([0], argument, min_revision=revision).revision == revision
        assert search([0], argument).revision == revision
        assert json.loads(spy.call_args.args[0].body)["min_revision"] == revision
        with pytest.raises(UnavailableError, match=f"min_revision is {revision + 1}"):
            search([0], argument, min_revision=revision + 1)


def test_each_cluster_id_has_its_own_bound():
    answers = [("a", 9), ("b", 2), ("a", 8), ("a", 9)]
    send_query = Mock(
        side_effect=[{"cluster_id": cluster_id, "revision": revision} for cluster_id, revision in answers]
    )
    revisions = KnownRevisions()

    assert [revisions.fetch_answers("d", {}, send_query)["revision"] for _ in range(3)] == [9, 2, 9]
    assert [tuple(call.args[0].values()) for call in send_query.call_args_list] == [(), (9, "a"), (2, "b"), (9, "a")]


def test_answer_of_a_lagging_node_is_requested_again():
    send_query = Mock(side_effect=[{"cluster_id": "a", "revision": 3, "version": version} for version in (2, 1, 2, 1)])
    revisions = KnownRevisions()

    versions = [
        revisions.fetch_latest_answers("d", fields, send_query)["version"] for fields in ({}, {}, {"version": 1})
    ]

    assert versions == [2, 2, 1]
    assert [call.args[0].get("min_version") for call in send_query.call_args_list] == [None, None, 2, None]
