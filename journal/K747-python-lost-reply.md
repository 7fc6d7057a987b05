# K747: Python waited seven days for the lost reply of an export on the workers

**Found by** an independent model tester (clients).

**Symptom.** If the reply was lost on an open connection, `export_rows(on_workers=True)` hung, although the export was complete.

**Cause.** A long-running request had no request timeout, and any answer to a liveness probe counted as progress.

**Fix.** As in Java, the probes name the request and its age, and `request_timeout` counts from the node's last confirmation. Probes that say nothing about it,
as behind a load balancer, extend the attempt to at most 30 timeouts. The retry then finds the manifest.

**Test.** `test_attempt_ends_once_the_node_no_longer_serves_it`, which fails without the fix, and its counterpart for a request that is still served.
