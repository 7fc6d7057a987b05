"""The query limits that the client must know. tests/test_limits.py compares each with a running server."""

MAX_K = 10_000
MAX_BATCH_QUERY_COUNT = 256
# The sum of k over the queries of a batch.
MAX_BATCH_NEIGHBOR_COUNT = 100_000
MAX_PAGE_SIZE = 1_000_000
MAX_JSON_BODY_BYTES = 8 << 20
MAX_CANDIDATE_VECTOR_COUNT = 10_000
MAX_CANDIDATE_BODY_BYTES = 32 << 20
