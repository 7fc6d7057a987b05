# K27: a normal load is partly refused after a restart

**Found in** the project's own records ([processor-shares](processor-shares.md)). **Open.**

**Symptom.** On 40 machines, half of the standard load was refused in the first 30 s after a restart of all nodes.

It still shows at `c2bca7e`. Three one-core workers with 1.5M `manifold` rows got 150 kNN queries a second, half of their measured capacity, without retries:

| 30 s; measured, one run on a busy machine | Answered | Failed |
|---|--:|--:|
| Before the restart | 4,502 | 0 |
| From the moment when all nodes were ready | 4,079 | 381 |
| The next 30 s | 4,502 | 0 |

**Cause.** A restarted worker compiles its search kernels before it listens. HTTP, the codecs and the calls between nodes are compiled under the load, on the same core, while
the background warm-up of the build code runs. [rebuild-under-load](rebuild-under-load.md) has a profile; the causes were not separated in this run.

**No fix was attempted in this round.** The earlier attempts are in [processor-shares](processor-shares.md#the-first-30-s-after-a-restart).
Untried: sending a node synthetic queries through its whole request path before it reports that it is ready, which lengthens each restart.

**Test.** There is no expected failure. The simulation has no compiler, and one that is told to run slowly would only show that an overload is refused. With real processes the
result depends on the machine's speed, so a strict expected failure would make CI unreliable.
