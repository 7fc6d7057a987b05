# K831: after a certificate rotation, a running Java client failed every call

**Found by** an independent model tester (clients).

**Symptom.** Once the nodes had their new certificates, each new connection failed its handshake, although the client's `ca.pem` was current.

**Cause.** `HttpSender` read the file once, in its constructor.

**Fix.** `ReloadingSslContextSpi` reads it for each connection, as urllib3 does for Python. While the file is missing or invalid, as during a copy, the last valid contents apply.

**Rejected.** Polling, as on the nodes, needs a thread per client. A comparison of modification times saves only the parsing of one or two certificates per handshake.

**Resumed sessions.** The first fix was a trust manager, which a resumed TLS session never calls. A server with a revoked certificate thus kept getting the client's token on new connections.
Invalidating the session in the trust manager failed, since the JDK still stores the TLS 1.3 ticket. Other contents of the file now get another context, with an empty session cache.

**Limit.** A connection that is open is not checked again, in either client, as the manual says.

**Tests.** `MonitoringIT.clientTrustsTheAuthoritiesThatItsFileHasNow` and `ClientCertificateTest.nextConnectionResumesNoSessionOfARevokedAuthority`.
