# K741: unevenly long attributes ended workers during a build

**Found by** two independent model testers (core, stress).

**Symptom.** With 300,000 rows of 990-byte attributes among 8 million without any, the pass ended a worker of 1 GiB, again after each restart. If those rows were neighbours, the shards did.

**Cause.** Batches, reservations, pages and the shard size all used the mean attribute size of the dataset, without corrections.

**Fix.**

| Step | Now sized by |
|---|---|
| Batches and sorts of chunks | The column file and the corrections of each chunk |
| Sorts and pages of row files | The sizes in the index's frames, which the holder reads without copying a value, and the later corrections |
| Scratch space and segments | The payloads that were sorted |
| A shard's reservation | The payloads as they arrive. If the pool refuses to grow, the pull only counts the rest, and the task starts again with the exact size |
| The subtree row limit | The largest rows (`PayloadProfile`): from the mean of each chunk, and from 1,024 rows of up to 16 chunks |

A version whose shards are over half larger than the new limit is no source if the payloads exceed a task, since one slice could be too large for a sort.

**Options.** The largest mean of any chunk is a simpler bound, but one file of one long row would shrink all shards, and it misses long values that every chunk has a few of. The hard bound of 1,024 bytes per string would shrink the shards of every labelled dataset. Splitting only the heavy subtrees would be exact, but a lost manifest is regrown from one row limit, and the messages of the pass would change. Waiting for memory in the middle of a pull can deadlock two tasks.

**Cost.** The limit is global, so a dataset with over 51 MiB of 1,000-byte rows gets subtrees of about 54,000 rows on workers of 1 GiB, and twice that from 2 GiB on (calculated), whether or not those rows are neighbours. The sample takes up to 32 calls before a build. A sample can miss: a shard with up to a sixth of the heap in payloads then runs alone, and a larger one fails the build with a message.

**Test.** The first two tests of `UnevenAttributesTest`, which fail without the fix.
