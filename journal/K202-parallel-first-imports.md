# K202: parallel first imports stored swapped axes

**Found by** an independent model tester (clients). **Fixed, but continuous imports can starve a commit.**

**Symptom.** Two imports with the columns `x,y,z` and `y,x,z_mm` began before the dataset had names. Both succeeded, from the command and from Python. One after the other, the second is refused.

**Cause.** Clients compared their names with those that they had read at their start. The commit refuses only exact permutations, since `--vector-column` can confirm anything else.

**Fix.** A commit can name the last file that its client has seen, as `last_file_id`. It is refused if a later file can conflict, and the import stays open. `CommitCheck` and Python then repeat their checks, and commit again.

**Cost.** A new optional parameter, and an optional field in the log entry. Every command lists the dataset's files, and each further attempt verifies the chunks again.

The 32nd attempt was at first unconditional, so a file that was committed during it was not compared. Now no attempt is. After 128, the command fails and leaves the import open for its repetition.
Each refusal implies another commit, so 128 parallel imports all succeed; 60 processes with `--skip-imported` did. Names conflict only once the dataset has some, so Python needs no limit.

**What remains.** Starvation, measured once on an overloaded machine, beside four Python threads that imported arrays:

| Command | Other commits per second | Committed |
|---|---|---|
| Plain, with the first names or those of the dataset | 22 | 5 of 5 |
| Plain, with names unrelated to the dataset's | 39 | 1 of 3 |
| `--skip-imported` | 4 | 5 of 5 |
| `--skip-imported` | 44 | 0 of 2. A repetition after the load resumed and committed |

A large import starves at lower rates, because each attempt verifies its chunks. A fix needs the cluster to delay other commits for a starved import, which is untried. `CommitCheckTest.importIsNotStarved` is expected to fail.

**Tests.** `ConcurrentImportIT.contradictingHeaderIsRefused` and `independentFileIsAppended`; in Python, `test_names_are_compared_with_those_of_a_concurrent_first_import`.
`CommitCheckTest.importIsNeverCommittedAfterAnUncheckedFile`, `ConcurrentImportIT.namedImportDoesNotConflictWithLaterUnnamedFiles` and `test_commit_stays_conditional_beside_continuous_unnamed_imports`.
