# K1053: some of 60 concurrent candidate lists time out

**Open.** Found by an independent model tester (clients): on four workers that shared four cores, 38 and 43 of 60 lists of 2,900 vectors failed within 128 s.

**The attempt.** Both clients now retry a refused list for five retry timeouts, like a batch ([K614](K614-failed-prints.md)). With that, 4 of 60 failed, in one run of 294 s. The first of these errors was "the query timed out after 100.0 s".

**What remains,** by reading. A list that is admitted and never refused gets the ordinary retry timeout, so its second timeout ends it. Each timeout also discards the list's finished batches.
The same 60 prints took 69 s as searches, whose clients repeat only a failed batch. How much of the difference is discarded work was not measured.

| Option, not run | Doubt |
|---|---|
| Five retry timeouts after any 503 | A timeout has the same code as a cluster that is down, which would take five minutes to report |
| Admit only as many lists as can finish within their timeout | Probably right, but it needs their cost across all receiving nodes, and a measurement at scale |

**Test.** `test_candidate_list_outlasts_a_backlog_of_four_minutes` is expected to fail.
