# K712: a client got an older version or attribute than it had seen

**Found by** an independent model tester (clients), with one worker cut off.

**Symptom.** A search after `wait_for_build`, or after a search that named version 2, was answered from version 1. A row read returned an old value after a search had shown the correction.

**Cause.** The clients took versions only from answers to requests without `version`. Row reads had no `min_revision`.

**Fix.** Both clients record the version of every answer. Row reads take `min_revision` and `known_cluster_id`, name their cluster, and share the bound with searches.
The version in the status of a build or a dataset, such as the reply to a rollback, is recorded too. If the next answer is below it, the query is repeated once as a linearizable read.

**Rejected.** Sending that version as `min_version`: a status has no cluster id, so after a restore that loses the build, every query would get 503 until the next one.
Revisions are still [not taken from a status](dataset-revisions.md).

**Cost.** That repetition needs a leader. A node of 0.5.0 refuses the new parameters of a row read, so nodes must be upgraded before clients.

**Tests.** `QuerySpreadingTest`, `KnownRevisionsTest.rowReadSendsAndRaisesTheRevision`, and the last three of Python's `test_revisions.py`.
