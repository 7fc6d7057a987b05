# K831: after a certificate rotation, a running Java client failed every call

**Found by** an independent model tester (clients).

**Symptom.** Once the nodes had their new certificates, each new connection failed its handshake, although the client's `ca.pem` was current.

**Cause.** `HttpSender` read the file once, in its constructor.

**Fix.** `FileTrustManager` reads it at each certificate check, as urllib3 does for Python. While the file is missing or invalid, as during a copy, the last valid contents apply.

**Rejected.** Polling, as on the nodes, needs a thread per client. A comparison of modification times saves only the parsing of one or two certificates per handshake.

**Limit.** An open connection and a resumed TLS session are not checked again, so `--end-overlap` revokes an authority only for a client's later full handshakes.

**Test.** `MonitoringIT.clientTrustsTheAuthoritiesThatItsFileHasNow`.
