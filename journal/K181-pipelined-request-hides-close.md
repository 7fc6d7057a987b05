# K181: a pipelined request hid that its client had gone

**Found by** independent model testers (core, storage), in the fixes of [K14](K14-unacknowledged-import.md) and [K79](K79-abandoned-scans.md).

**Symptom.** A client pipelined a write without a key and a request of 25 KB to a paused node, and closed. The resumed node applied the write, which undid a later one and retired three versions.

**Cause.** The check read one byte, and took unread input for an open connection.

**Fix.** It discards the input until none is left or the stream ends. The connection was already closed after that response.

**Cost.** Up to 64 MiB are read and discarded. The product's clients do not pipeline.

**Test.** `RequestContextTest.pipelinedRequestDoesNotHideTheClose` fails without the fix.
