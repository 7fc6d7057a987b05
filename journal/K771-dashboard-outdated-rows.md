# K771: the dashboard shows deleted and corrected rows unmarked

Found by an independent tester (dashboard).

**Symptom.** An open answer kept a deleted person under "version 1 (latest)". After a reload, the tree's root had 30,000 rows and the dataset 29,500. New searches were right.

**Cause.** `query.js` compares versions, but not revisions. The tree's counts come from the version's files, which never change.

**Fix.** A search keeps its answer's `revision`, and warns once the dataset's is higher, also with unindexed rows. Imports raise it too, so the warning names all three causes.
The tree's title says how many of the latest version's rows are deleted or removed, which follows from the dataset's three row counts. The status has no such number for an earlier version, whose title
says that it includes any deleted rows. A new field in the status was rejected, since every status read would have to sum the chunks of every version.

**Tests.** `QueryFormIT.marksAnAnswerOnceItsRevisionIsOutdated` and `marksATreeThatCountsDeletedRows`.
