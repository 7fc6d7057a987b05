# K614: some of 60 concurrent prints failed

**Found** [at 4.96 billion rows](ten-million-rows-per-worker.md), where five failed. On 30 workers with 10M rows each, 60 prints took 180 s in all, and eight failed with `overloaded`.

**Cause.** The nodes refuse the batches that they cannot start soon, and a repeated batch has no precedence. Each answer thus goes to a random waiting batch. A client gave up once none of its batches had been answered for 60 s.
With one of its twelve left, among 200 waiting ones and 4 answers a second, that has a probability of 30% (calculated).

**Fix.** Both clients retry a refused batch for five retry timeouts, which was already the upper limit. The refusal itself shows that the cluster runs.

**The first fix gained nothing.** It allowed the five timeouts once any batch of the client had been answered, which by the calculation above leaves 2% of the prints failing. Again eight of 60 failed.
The answers do not come at an even rate: most prints ended in the last 30 s of the 180. With five timeouts whenever the last error was a refusal, two failed: their batch had been admitted at last, and had timed out. So one refusal now suffices.

| Option | Verdict |
|---|---|
| The nodes serve the oldest first attempt first | The right order, but each worker refuses independently, and would have to reserve a place for a batch that is absent |

**Cost.** A client waits five minutes instead of one for a cluster that refuses all its batches.

**Tests.** `GngTreeClientTest.refusedBatchIsRetriedBeyondTheRetryTimeout` and `test_only_a_refused_batch_is_retried_for_five_timeouts`.

**Measured.** With the final rule none of the 60 prints failed, in one run of 185 s.

**Candidate lists.** An independent model tester (clients) found that the rule covered only the path of batches: 7 of 20 lists failed after 62 to 85 s beside 40 prints that were sent as batches and all answered.
The nodes refuse a list's vectors as batches, so both clients now retry a refused list as long. `GngTreeClientTest.refusedCandidateListIsRetriedBeyondTheRetryTimeout` fails without that, and so does the Python test's case for lists, which then gives up after 60 s instead of 300. [K1053](K1053-lists-time-out-in-a-backlog.md) remains.
