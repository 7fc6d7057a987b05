# K202: parallel first imports stored swapped axes

**Found by** an independent model tester (clients). **Fixed, except beside continuous imports.**

**Symptom.** Two imports with the columns `x,y,z` and `y,x,z_mm` began before the dataset had names. Both succeeded, from the command and from Python. One after the other, the second is refused.

**Cause.** Clients compared their names with those that they had read at their start. The commit refuses only exact permutations, since `--vector-column` can confirm anything else.

**Fix.** A commit can name the last file that its client has seen, as `last_file_id`. It is refused if a later file can conflict, and the import stays open. `CommitCheck` and Python then repeat their checks, and commit again.

**Cost.** A new optional parameter, and an optional field in the log entry. Every command lists the dataset's files, and each further attempt verifies the chunks again.

**What remains.** The 32nd attempt is unconditional, because frequent commits of others would otherwise starve a large import. A file that is committed during that attempt is not compared.

**Failed attempt.** A command that failed instead of that attempt imported none of 10 independent files with `--skip-imported`, while 4 or 16 Python threads committed about 105 arrays per second.
A fix needs the cluster to delay other commits for a starved import. `CommitCheckTest.importIsNeverCommittedAfterAnUncheckedFile` is expected to fail.

**Tests.** `ConcurrentImportIT.contradictingHeaderIsRefused` and `independentFileIsAppended`; in Python, `test_names_are_compared_with_those_of_a_concurrent_first_import`.
