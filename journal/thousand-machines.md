# 10 million rows per worker, on 60 and on 996 machines

## Questions

One machine cannot hold these rows, and its workers share one disk, one page cache and a network that costs almost nothing.

1. **60 one-core workers with 10M rows each.** Do a worker's disk and heap hold? Does a night with prints finish, which [K400](K400-replacement-cascade.md) prevented?
   How long do `verify` and the sampled scan take? Does a rebuild survive the loss of 5% of the workers and the leader? Where are the workers idle?
   Does a build of more than 2^32 rows work, which no run has had? The run also tests the procedure of the next.
2. **996 workers with 10 billion rows.** Do a first build, a night with prints and `verify` finish on 1,000 nodes, with the answers of a scan? Is R5 met?
