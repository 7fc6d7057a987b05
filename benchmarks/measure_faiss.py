"""Time Faiss' IndexFlatL2 on the queries in a report of ShardBenchmark, and print the times as JSON.

Usage: measure_faiss.py ROWS.fbin REPORT.json
"""

import json
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import faiss
import numpy as np

BATCH_SIZE = 256
MIN_PHASE_SECONDS = 2
# Faiss computes distances in float32, so its answers can differ at the boundary.
MIN_SHARED_HIT_FRACTION = 0.98


def measure_workload(index: faiss.IndexFlatL2, result: dict[str, Any]) -> dict[str, float]:
    queries = result["queries"]
    vectors = np.array([query["vector"] for query in queries], dtype=np.float32)
    index.search(vectors[:BATCH_SIZE], 1)  # Untimed, like the first pass of ShardBenchmark.
    answers, single_ms = time_passes(
        lambda: [search_query(index, vectors[row : row + 1], query) for row, query in enumerate(queries)]
    )
    check_answers(result, answers)
    times = {"single_ms": single_ms / len(queries)}
    if "k" in queries[0]:
        batches = [vectors[row : row + BATCH_SIZE] for row in range(0, len(vectors), BATCH_SIZE)]
        _, batch_ms = time_passes(lambda: [index.search(batch, queries[0]["k"])[1] for batch in batches])
        times["batch_ms"] = batch_ms / len(queries)
    return times


def time_passes(run_pass: Callable[[], list[np.ndarray]]) -> tuple[list[np.ndarray], float]:
    """Repeat run_pass for at least MIN_PHASE_SECONDS. Return its last result and its mean time in milliseconds."""
    start_time = time.perf_counter()
    pass_count = 0
    while True:
        answers = run_pass()
        pass_count += 1
        seconds = time.perf_counter() - start_time
        if seconds >= MIN_PHASE_SECONDS:
            return answers, 1000 * seconds / pass_count


def search_query(index: faiss.IndexFlatL2, vector: np.ndarray, query: dict[str, Any]) -> np.ndarray:
    ids: np.ndarray = (
        index.search(vector, query["k"])[1][0]
        if "k" in query
        else index.range_search(vector, query["squared_radius"])[2]
    )
    return ids


def check_answers(result: dict[str, Any], answers: list[np.ndarray]) -> None:
    shared_count = sum(len(np.intersect1d(ids, answer)) for ids, answer in zip(result["ids"], answers, strict=True))
    hit_count = max(sum(map(len, result["ids"])), sum(map(len, answers)))
    if shared_count < MIN_SHARED_HIT_FRACTION * hit_count:
        raise ValueError(f"{result['workload']}: Faiss and gngtree share only {shared_count} of {hit_count} hits")


def main() -> None:
    rows_path, report_path = map(Path, sys.argv[1:])
    row_count, dimension = map(int, np.fromfile(rows_path, dtype="<u4", count=2))
    faiss.omp_set_num_threads(1)
    # Above this threshold Faiss uses BLAS, which is faster for a batch. Its unit is queries or values, by version.
    faiss.cvar.distance_compute_blas_threshold = min(2 * dimension, BATCH_SIZE - 1)
    index = faiss.IndexFlatL2(dimension)
    index.add(np.fromfile(rows_path, dtype="<f4", offset=8).reshape(row_count, dimension))
    results = [result for result in json.loads(report_path.read_text()) if "vector" in result["queries"][0]]
    print(json.dumps({result["workload"]: measure_workload(index, result) for result in results}))


if __name__ == "__main__":
    main()
