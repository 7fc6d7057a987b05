"""The revisions of answers, and the `min_revision` that the client sends."""

import json
from dataclasses import replace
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


def test_answer_of_a_named_version_bounds_later_ones():
    send_query = Mock(side_effect=[{"cluster_id": "a", "revision": 3, "version": version} for version in (2, 1, 2)])
    revisions = KnownRevisions()

    revisions.fetch_latest_answers("d", {"version": 2}, send_query)

    assert revisions.fetch_latest_answers("d", {}, send_query)["version"] == 2


@pytest.mark.parametrize("source", ["wait_for_build", "list_builds", "get_status", "list_datasets"])
def test_answer_below_the_version_of_a_status_is_requested_from_the_leader(cluster, new_dataset, monkeypatch, source):
    other_client = cluster.create_client()
    new_dataset.import_rows([[1]])
    build_id = [other_client.wait_for_build(new_dataset.submit_build().id).id for _ in range(2)][-1]
    client = cluster.create_client()
    dataset = client.get_dataset(new_dataset.name)
    {
        "wait_for_build": lambda: client.wait_for_build(build_id),
        "list_builds": client.list_builds,
        "get_status": dataset.get_status,
        "list_datasets": client.list_datasets,
    }[source]()
    execute_request = client._caller.execute_request

    def answer_as_lagging_node(request):
        fields = json.loads(request.body)
        is_current = fields.get("known_generation") == 2**63 - 1 or fields.get("min_version") == 2
        reply = execute_request(request)
        return reply if is_current else {"answers": [answer | {"version": 1} for answer in reply["answers"]]}

    monkeypatch.setattr(client._caller, "execute_request", answer_as_lagging_node)

    assert [dataset.search([0], 1).version for _ in range(2)] == [2, 2]


def test_row_reads_and_searches_share_their_revision(cluster, new_dataset, monkeypatch):
    revision = new_dataset.import_rows([[1]]).revision
    client = cluster.create_client(retry_timeout=0)
    client.wait_for_build(new_dataset.submit_build().id)
    dataset = client.get_dataset(new_dataset.name)
    spy = Mock(wraps=client._caller.execute_request)
    monkeypatch.setattr(client._caller, "execute_request", spy)

    dataset.get_row(0)
    dataset.search([0], 1)
    assert json.loads(spy.call_args.args[0].body)["min_revision"] == revision
    dataset.get_row(0)
    request = spy.call_args.args[0]

    assert f"min_revision={revision}&known_cluster_id=" in request.path
    with pytest.raises(UnavailableError, match=f"min_revision is {revision}0"):
        spy(replace(request, path=request.path.replace("&known_cluster_id", "0&known_cluster_id")))
