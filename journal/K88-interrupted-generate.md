# K88: an interrupted `dataset generate` committed its rows

Found by two independent model testers (clients, stress). After Ctrl-C or SIGKILL the node generated the rest and committed,
so repeating the command appended the rows twice.

**Cause.** The receiving node sent the keepalives and the commit itself. Jetty does not read a connection between a request's
body and its response, so nothing noticed that the client had gone.

**Fix.** `ClientConnection` reads the socket without blocking. The generator checks it while it dispatches and before it
commits. After a disconnection it records the finished chunks and stops its keepalives, so the leader aborts the import
after 2 minutes. A retry with the key resumes the import before that, and starts again afterwards. Aborting at once would
have made every failover start over.

**Cost.** A pipelined request behind a write is not served: the response closes the connection.

**Tests.** `RepeatedRequestTest.generationOfADisconnectedClientIsNotCommittedUntilItIsRepeated`, `RequestContextTest`.
