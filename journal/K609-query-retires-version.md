# K609: a query token can cause the retirement of a version

Known from the design of [unindexed rows](unindexed-rows.md).

**Symptom.** A query with `include_unindexed` that finds more such rows than the workers hold submits a build. Its commit retires the oldest unpinned version.

**Cause.** `TailPlanner.requestBuild` submits an ordinary build, whatever the caller's role.

**Fix.** That build's version is *provisional*: it does not count against the retention of the other versions, and is itself retired like any other. A regular version thus lives exactly as long as without the query.
At feature level 1, which has no such field, the query submits a build only if that retires nothing, and otherwise gets 409.

| Option | Verdict |
|---|---|
| Require a stronger role | The examiners' queries would fail until an operator or a schedule builds |
| That one commit retires nothing | The next regular build would retire two versions, one of them a night early |
| **Provisional versions** | Chosen |

**Cost.** A dataset can hold twice its retention, and deleted rows are erased no sooner than the regular builds allow.

An import token can also delete rows, with `--replace-by`. That is the role's documented scope, and the audit log records the count ([K770](K770-audit-edit-results.md)).

**Tests.** `UnindexedRowsTest.queryRetiresNoVersion` at both levels, and `CatalogTest.provisionalVersionsRetireOnlyEachOther`.

**The simulation's check** still allowed only the retention in all, and seed 18 later met a provisional version beside a regular one. The first replacement bounded each kind by the retention and allowed any number of automatic builds, which an independent check found too weak.
It now allows as many regular versions as the retention, provisional ones only among that many latest versions, and one automatic build per dataset and latest version.
