# K614: some of 60 concurrent prints failed

**Found** [at 4.96 billion rows](ten-million-rows-per-worker.md), where five failed. On 30 workers with 10M rows each, 60 prints took 180 s in all, and eight failed with `overloaded`.

**Cause.** The nodes refuse the batches that they cannot start soon, and a repeated batch has no precedence. Each answer thus goes to a random waiting batch. A client gave up once none of its batches had been answered for 60 s.
With one of its twelve left, among 200 waiting ones and 4 answers a second, that has a probability of 30% (calculated).

**Fix.** Once any batch has been answered since a refused one began, that one is retried for five retry timeouts, which was already the upper limit. Both clients do so.

| Option | Verdict |
|---|---|
| The nodes serve the oldest first attempt first | The right order, but each worker refuses independently, and would have to reserve a place for a batch that is absent |
| Always five timeouts | A client would wait five minutes for a cluster that answers nothing |

**Limit.** A print still fails if none of its batches is answered in the first timeout: 2% of them in that run (calculated). A longer retry timeout prevents it.

**Tests.** `GngTreeClientTest.answeredBatchesExtendTheRetriesOfARefusedOne` and its Python counterpart, each with a single answer.
