# K1134: Python took a reply that was cut in its header for an empty success

**Found by** an independent model tester (clients), with a proxy that closed connections.

**Symptom.** `search` and `import_rows` raised `KeyError` without a retry, the latter after its rows were committed. A cut error became `ApiError("internal")`.

**Cause.** `http.client` takes the end of the stream for the end of the header. Without `Content-Length` it then reads an empty body, which the client parsed as `{}`.

**Fix.** Only status 204 has no body. A reply that has neither a length nor chunks, and no complete JSON, counts as missing, and is retried with the same idempotency key.

**Cost.** A foreign server that replies without a length is refused only after the retry timeout.

**Test.** The case `cut` of `test_writes_apply_once_when_each_first_reply_is_lost`, which failed before.
