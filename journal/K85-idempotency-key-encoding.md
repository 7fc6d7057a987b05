# K85: idempotency keys collided in their encoding

Found by an independent model tester (clients). `build submit` with the keys `batch-Ä` and `batch-Ö` returned one build.

**Cause.** The JDK's HTTP client accepts U+0080 to U+00FF in a header, but the node received the same text for both keys.
HTTP also strips the spaces around a value.

**Fix.** The Java client, and so the command line, refuses a key that is not printable ASCII or has a space at either end.
Python transmits Latin-1 intact, so it still accepts that. Percent-encoding was rejected: it would either collide with keys
that contain `%`, or change them, so that a stored key no longer matched its repetition.

**Cost.** Such keys get an error. **Tests.** `WriteRequestTest.refusesAKeyThatWouldNotArriveUnchanged`, `test_write_requests.py`.
