# K103: Python stayed with a bad certificate, and `wait_for_build` overran its timeout

Found by an independent model tester (clients).

| How it showed | Cause | Fix |
|---|---|---|
| If one endpoint failed certificate verification, every call raised `unauthenticated`, although the others worked | That error was neither retried nor moved the client on | It counts as a failed connection. `unauthenticated` is raised only if every endpoint fails so |
| Without a leader, `wait_for_build(timeout=3)` raised `UnavailableError` after 60 s | The timeout was checked only after a successful poll | The poll carries the deadline, which ends its retries and limits each attempt |

**Cost.** An attempt gets at least 2 s, so that `timeout=0` still reads the state once.

**Tests.** `test_failover.py`. It checks the end of the retries and the limit of an attempt separately, because the error is the same without either, only later.
