"""Time Faiss' IndexFlatL2 on the queries in a report of ShardBenchmark, and print the times as JSON.

Usage: measure_faiss.py ROWS.fbin REPORT.json
"""

import json
import sys
import time
from pathlib import Path
from typing import Any

import faiss
import numpy as np

BATCH_SIZE = 60
# Faiss computes distances in float32, so its answers can differ at the boundary.
MIN_SHARED_HIT_FRACTION = 0.98


def measure_workload(index: faiss.IndexFlatL2, result: dict[str, Any]) -> dict[str, float]:
    queries = result["queries"]
    vectors = np.array([query["vector"] for query in queries], dtype=np.float32)
    index.search(vectors[:BATCH_SIZE], 1)  # Untimed, like the first pass of ShardBenchmark.
    start_time = time.perf_counter()
    answers = [search_query(index, vectors[row : row + 1], query) for row, query in enumerate(queries)]
    times = {"single_ms": 1000 * (time.perf_counter() - start_time) / len(queries)}
    check_answers(result, answers)
    if "k" in queries[0]:
        start_time = time.perf_counter()
        for row in range(0, len(vectors), BATCH_SIZE):
            index.search(vectors[row : row + BATCH_SIZE], queries[0]["k"])
        times["batch_ms"] = 1000 * (time.perf_counter() - start_time) / len(queries)
    return times


def search_query(index: faiss.IndexFlatL2, vector: np.ndarray, query: dict[str, Any]) -> np.ndarray:
    if "k" in query:
        return index.search(vector, query["k"])[1][0]
    return index.range_search(vector, query["radius"] ** 2)[2]


def check_answers(result: dict[str, Any], answers: list[np.ndarray]) -> None:
    shared_count = sum(len(np.intersect1d(ids, answer)) for ids, answer in zip(result["ids"], answers, strict=True))
    hit_count = max(sum(map(len, result["ids"])), sum(map(len, answers)))
    if shared_count < MIN_SHARED_HIT_FRACTION * hit_count:
        raise ValueError(f"{result['workload']}: Faiss and gngtree share only {shared_count} of {hit_count} hits")


def main() -> None:
    rows_path, report_path = map(Path, sys.argv[1:])
    row_count, dimension = map(int, np.fromfile(rows_path, dtype="<u4", count=2))
    faiss.omp_set_num_threads(1)
    index = faiss.IndexFlatL2(dimension)
    index.add(np.fromfile(rows_path, dtype="<f4", offset=8).reshape(row_count, dimension))
    results = [result for result in json.loads(report_path.read_text()) if "vector" in result["queries"][0]]
    print(json.dumps({result["workload"]: measure_workload(index, result) for result in results}))


if __name__ == "__main__":
    main()
