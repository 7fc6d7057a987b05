# K94: `cluster stop` reported running nodes as down, and `cluster start` failed after a revocation

**Found by** an independent model tester (zones).

**Symptom.** Without `pids/`, `cluster stop` succeeded and left all nodes running. After the first admin token was revoked, `cluster start` timed out and called healthy nodes unresponsive.

**Cause.** Nodes were found only by their pid files. The status request always used `admin.token`, and took a 401 for no reply.

**Fix.** A node is also looked up in the process table, by the same test of its command line. `cluster stop` fails if a data directory stays locked, as after a move of the directory. The status request uses whichever of the two token files is still valid, and a 401 is an error that names them.

**Cost.** None seen.

**Tests.** `ClusterCommandsIT.stopEndsNodesWithoutPidFilesAndFailsForNodesThatItCannotFind` and `takesEndpointTokenAndCertificateFromTheEnvironment`.
