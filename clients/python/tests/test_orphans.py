"""The files that a restore or a forced recovery has dropped from the catalog."""

from unittest.mock import Mock, patch

import pytest

import gngtree
from gngtree._http import HttpSender


def test_cluster_without_a_recovery_has_no_orphans(client):
    orphans = client.get_orphans()

    assert orphans.list_files().files == ()
    assert orphans.purge_files(1_000_000).files == ()
    with pytest.raises(gngtree.NotFoundError, match="no orphaned file"):
        next(orphans.read_rows("worker-0", "1-chunk-0-0"))


def test_rows_of_a_listed_file_are_read_page_by_page():
    file = {"name": "2-labels-0-a", "owner_id": 2, "kind": "labels", "index": 0, "byte_count": 9, "nodes": ["w"]}
    replies = [
        {"files": [file], "unreachable_nodes": []},
        {"row_count": 3, "rows": [{"label": "a"}, {"label": "b"}]},
        {"row_count": 3, "rows": [{"label": "c"}]},
    ]
    orphans = gngtree.Client("http://127.0.0.1:1").get_orphans()
    with patch.object(HttpSender, "send_request", Mock(side_effect=replies)) as sender:
        (listed_file,) = orphans.list_files().files
        rows = list(orphans.read_rows(listed_file.nodes[0], listed_file.name))

    assert [row["label"] for row in rows] == ["a", "b", "c"]
    assert sender.call_args.args[1].path == "/nodes/w/orphans/2-labels-0-a?first_row=2"
