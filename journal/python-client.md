# The Python client's HTTP layer

**Problem.** A paused node still accepts connections, so one timeout cannot serve both a 30 s query and a failover within
2 s. The Java client probes the node while it waits, which needs a request that the caller can abandon.

| Option | Outcome |
|---|---|
| A short read timeout | Not built: it would repeat every slow query on every node |
| asyncio with httpx | Not built: a synchronous API would need a private event loop, because notebooks already run one |
| urllib3, with each exchange in a daemon thread while the caller probes | Chosen. An abandoned thread ends at the request timeout |

**What failed.** The first version passed its own `SSLContext` to urllib3. That worked with urllib3 2, but 1.26, which
Debian 12 ships, omits the server name for an IP address, and the context then refused every connection. Passing
`ca_certs` works with both; the 61 tests passed on Python 3.13 with urllib3 2 and on Python 3.11 with 1.26.

**Deleting a dataset** takes no idempotency key, so a retry after a lost reply gets 404. `Dataset.delete` therefore treats
a missing dataset as success.

The client's throughput was not measured.
