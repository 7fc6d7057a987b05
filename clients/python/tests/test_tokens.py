"""Named tokens on a cluster with TLS, through the client and the command line."""

import os
import subprocess
from datetime import datetime, timedelta, timezone

import pytest
from conftest import LAUNCHER, run_gngtree

import gngtree


def test_import_token_enrols_in_its_dataset_until_every_node_refuses_it(cluster, client, dataset, new_dataset, rows):
    tokens = client.get_tokens()
    created = tokens.create_token("station", "import", datasets=new_dataset.name, expires=timedelta(days=1))
    assert created.token not in repr(created)
    assert timedelta(hours=23) < created.expiry_time - datetime.now(timezone.utc) <= timedelta(days=1)

    with cluster.create_client(token=created.token) as station:
        for offset in range(2):
            station.get_dataset(new_dataset.name).import_rows(rows[:3] + offset, labels=["a"] * 3, replace_by="label")
        assert [(status.name, status.row_count) for status in station.list_datasets()] == [(new_dataset.name, 3)]
        with pytest.raises(gngtree.GngTreeError, match="opens only the datasets"):
            station.get_dataset(dataset.name).import_rows(rows[:3])
        with pytest.raises(gngtree.GngTreeError, match="requires an admin token"):
            station.get_tokens().create_token("other", "admin")

    tokens.revoke_token("station")
    assert [(token.state, token.token) for token in tokens.list_tokens() if token.name == "station"] == [
        ("revoked", None)
    ]
    for endpoint in cluster.endpoints:
        with (
            cluster.create_client([endpoint], token=created.token) as station,
            pytest.raises(gngtree.GngTreeError, match="token 'station' was revoked"),
        ):
            station.list_datasets()
    audit_text = "".join(path.read_text() for path in cluster.directory.glob("**/audit/*"))
    assert '"token_name":"station"' in audit_text
    assert created.token not in audit_text


@pytest.mark.parametrize(
    ("name", "role", "options", "message"),
    [
        ("a b", "query", {}, "a token name has"),
        ("a", "reader", {}, "role"),
        ("a", "query", {"datasets": []}, "the number of datasets"),
        ("a", "query", {"expires": timedelta(days=-1)}, "expiry_time must lie between"),
    ],
)
def test_invalid_token_is_refused(client, name, role, options, message):
    with pytest.raises(gngtree.GngTreeError, match=message):
        client.get_tokens().create_token(name, role, **options)


@pytest.mark.usefixtures("environment")
@pytest.mark.parametrize("options", [[], ["--allow-duplicates"]])
@pytest.mark.parametrize(("role", "message"), [("import", "opens only the datasets"), ("query", "requires an")])
def test_import_command_reports_a_forbidden_dataset_before_it_reads_a_file(
    client, dataset, new_dataset, tmp_path, role, message, options
):
    scope = new_dataset if role == "import" else dataset
    token = client.get_tokens().create_token(new_dataset.name, role, datasets=scope.name).token
    file = tmp_path / "rows.csv"
    file.write_text("x,person\n1.5,a\nword,b\n")

    result = subprocess.run(
        [LAUNCHER, "dataset", "import", dataset.name, file, *options],
        env=os.environ | {"GNGTREE_TOKEN": token},
        capture_output=True,
        text=True,
        check=False,
    )

    assert result.returncode != 0
    assert message in result.stderr


@pytest.mark.usefixtures("environment")
def test_command_line_creates_lists_and_revokes(cluster, dataset):
    arguments = ["--role", "query", "--dataset", dataset.name, "--expires", "2999-01-02"]
    secret = run_gngtree("token", "create", "examiner", *arguments)["token"]
    with cluster.create_client(token=secret) as examiner:
        assert [status.name for status in examiner.list_datasets()] == [dataset.name]
        run_gngtree("token", "revoke", "examiner")
        with pytest.raises(gngtree.GngTreeError, match="was revoked"):
            examiner.list_datasets()
    assert {
        "name": "examiner",
        "role": "query",
        "datasets": [dataset.name],
        "expiry_time": "2999-01-02T00:00:00Z",
        "state": "revoked",
    } in run_gngtree("token", "list")["tokens"]
