# K27: a normal load was partly refused after a restart

**Found in** the project's own records ([processor-shares](processor-shares.md)).

**Symptom.** On 40 machines, half of the standard load was refused in the first 30 s after a restart of all nodes.

It still showed at `c2bca7e`. Three one-core workers with 1.5M `manifold` rows got 150 kNN queries a second, half of their measured capacity, without retries:

| 30 s; measured, one run on a busy machine | Answered | Failed |
|---|--:|--:|
| Before the restart | 4,502 | 0 |
| From the moment when all nodes were ready | 4,079 | 381 |
| The next 30 s | 4,502 | 0 |

**Cause.** A restarted worker compiles its search kernels before it listens. HTTP, the codecs and the calls between nodes are compiled under the load, on the same core, while
the background warm-up of the build code runs. [rebuild-under-load](rebuild-under-load.md) has a profile; the causes were not separated in this run.

With a record of every error, all failures came from the receiving node's admission. For the first seconds the compilers took 20 to 30% of each core and the warm-up 3 to 19%, so the latency exceeded 1 s
for more than 2 s. The admission took that for a permanent overload.

**Fix.** [K19's queue](K19-worker-loss-under-load.md) holds those requests until the compiled code catches up. The earlier attempts are in
[processor-shares](processor-shares.md#the-first-30-s-after-a-restart).

Three one-core workers with 1.5M rows got half of their capacity from 600 clients, which shared a core with one worker. In three alternating runs of 20 s, 460, 413 and 569 queries were refused before, and 88, 70 and 78
after, when the queue was full. But only 2,060 to 2,450 were answered instead of 2,570 to 2,740, since waiting clients send less.

**Cost.** The first seconds are as slow as before, and their queries wait instead of failing. The fix was not run on 40 machines, where the slow period was far longer. Untried: sending a node synthetic
queries through its whole request path before it reports that it is ready, which lengthens each restart.

**Test.** `ReducedCapacityTest.backlogAfterARestartFailsNoQuery` slows all searches for 10 s after a restart, and fails with the admission's refusal if no request may wait.
