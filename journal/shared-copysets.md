# Two lost workers of one copyset

**Problem.** The third worker of a copyset answers for the shards of both others once they are down. With four copysets per builder, that is half a worker's shards, and more after slow workers have shifted replicas.
A fifth to a quarter of all pairs among 30 workers share a copyset. Workers 7 and 24, the victims of both [collapses](faults-on-30-workers.md#the-fourth-series), are such a pair in three zones.

Measured on 30 workers with 10M rows each, after an overloaded night: their survivor had 957 MiB of indexes, against a median of 615. During a build the serving indexes may take about 960, beyond which their codes are paged.
Its search threads took 31% of its core during the night, against 18% on two other workers. A third of their samples were page faults of cell files and reads of rows. That night did not collapse.

**Decision.** A builder uses one copyset for every three shards, at least four and at most eight. Its substitutes together have room for two further copysets, which is the former factor of 1.5 for four, and 1.25 for eight.
With 5M rows per one-core worker nothing changes.

| Option | Verdict |
|---|---|
| Always eight | Doubles the probability that 20 lost workers of 400 include a whole copyset, from 5.7%, where the survivor has memory to spare (calculated) |
| Eight, with the factor of 1.5 | A substitute would be full only at three shards instead of two, so the worst survivor would gain over half a worker's shards again (calculated) |
| The survivor sheds its own shards | Each then costs its substitute more than it saves |

**Cost.** With 24 shards per worker, three simultaneous losses make a shard unavailable twice as often, until it is rebuilt. Two plain nights sent 162 and 237 of 2,238 replicas whole, against 92 and 167 before,
and took 52 and 49 s against 52 (measured). The first night after the change also moves replicas into the new copysets.

**Wrong guess: this causes the collapse.** With eight copysets, a night [collapsed all the same](K1093-replacements-in-an-overload.md), because three other workers had no shards.

**Test.** `SharedCopysetTest` tries every pair with four slow workers. No survivor gains over 12 of 24 shards; with four copysets, the first pairs gave 16 and 18.
