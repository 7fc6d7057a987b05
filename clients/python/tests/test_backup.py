"""Takes a backup of a real cluster."""

import zlib

import gngtree


def test_backup_contains_the_datasets(client: gngtree.Client, dataset: gngtree.Dataset) -> None:
    magic, _, remainder = client.create_backup().partition(b"\n")

    assert magic == b"gngtree catalog backup"
    assert dataset.name.encode() in zlib.decompress(remainder[1:-4])
