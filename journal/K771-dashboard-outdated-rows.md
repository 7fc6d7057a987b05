# K771: the dashboard shows deleted and corrected rows unmarked

**Open.** Found by an independent tester (dashboard).

**Symptom.** An open answer kept a deleted person under "version 1 (latest)". After a reload, the tree's root had 30,000 rows and the dataset 29,500. New searches were right.

**Cause.** `query.js` compares versions, but not revisions. The tree's counts come from the version's files, which never change.

**What a fix needs.** The search must keep the answer's `revision`, and warn once the dataset's is higher, also with unindexed rows. Imports raise it too, so the warning cannot
claim a deletion. For the tree, the dataset's status lacks the number of a version's rows that are deleted. Neither was attempted.

**Tests.** `QueryFormIT.marksAnAnswerOnceItsRevisionIsOutdated` and `marksATreeThatCountsDeletedRows`, expected to fail.
