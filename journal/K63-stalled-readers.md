# K63: clients without a token that stopped reading blocked a node's HTTP port

**Found by** an independent model tester (stress).

**Symptom.** 130 connections that pipelined `GET /v1/openapi.json` and read nothing made `/metrics` and the administrative routes reply `overloaded`. 600 that requested an unknown path left the whole port silent.

**Cause.** Documents were written with a blocking call under an administrative permit, without the pace check that disconnects lagging clients. Problems were written with a blocking call outside every limit, so they could take all threads. `GET /v1/node` and the discarding of a refused body also blocked outside the limits.

**Fix.** One rule: a thread waits for a client only under a permit and a `ClientPace`. Routes without a token take no permit. Their replies, `GET /v1/node` and all problems are written asynchronously, and `BodyDiscarder` reads a refused body on demand. The dashboard's files and the OpenAPI document are created once, so a stalled connection holds no copy.

**Failed attempt.** The first test pipelined 50-byte requests, and did not fill the socket buffers within its timeout. It now pads them.

**Cost.** None seen. A stalled connection keeps its socket until the idle timeout of 60 s.

**Tests.** `SlowClientTest.clientsThatStopReadingHoldNeitherThreadsNorPermits` and `refusedClientsThatStopSendingHoldNoThreads`.
