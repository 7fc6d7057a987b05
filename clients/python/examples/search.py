"""Imports random rows into a new dataset, builds its index, searches it and deletes it.

The cluster is named by GNGTREE_ENDPOINT and, if it is secure, GNGTREE_TOKEN and GNGTREE_CA_CERTIFICATE.
"""

import time

import numpy as np

import gngtree

rows = np.random.default_rng(1).random((10_000, 64), dtype=np.float32)

with gngtree.Client() as client:
    dataset = client.get_dataset(f"python-example-{time.time_ns()}")
    dataset.import_rows(rows, labels=[f"print-{index}" for index in range(len(rows))])
    client.wait_for_build(dataset.submit_build().id)

    distances, ids = dataset.search(rows[40:43], k=3)
    print("nearest rows:", ids[:, 0])
    print("squared distances:", distances[:, 0])

    hits = dataset.search_radius(rows[42], radius=0.5)
    print("labels within 0.5 of row 42:", hits.labels)

    dataset.delete()
