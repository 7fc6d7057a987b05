# K609: a query token can cause the retirement of a version

**Open.** Known from the design of [unindexed rows](unindexed-rows.md).

**Symptom.** A query with `include_unindexed` that finds more such rows than the workers hold submits a build. Its commit retires the oldest unpinned version.

**Cause.** `TailPlanner.requestBuild` submits an ordinary build, whatever the caller's role.

| Option, none attempted | Obstacle |
|---|---|
| Require a stronger role | The examiners' queries would fail until an operator or a schedule builds |
| A build that retires nothing | Needs feature level 2, and the disks would hold more versions than the retention allows |

An import token can also delete rows, with `--replace-by`. That is the role's documented scope, and the audit log records the count ([K770](K770-audit-edit-results.md)).

**Test.** `UnindexedRowsTest.queryRetiresNoVersion`, expected to fail.
