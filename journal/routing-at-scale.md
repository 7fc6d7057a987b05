# Routing at billions of rows

## Problem

At 2 billion rows on 400 workers, a batch of 256 probes took 0.6 to 0.8 s, of which the calls to workers took 0.2 to 0.3 s. Every node
also pinned two decoded manifests with their routers, at four times their file size.

## Method

`benchmarks/run routing` trains an upper tree on a sample with a row limit that is scaled down like the rows, so it has the subtrees and shards of the
whole dataset. Each probe's bound is extrapolated from its 10th and 320th neighbour in the sample. For 2 billion `manifold` rows this gave a file of 19 MB
and 71 workers per probe; the estimates for the real cluster were 18 MB and 85. Routing took 1.24 ms per probe, or 0.32 s per batch, which is most of the unexplained time.

The figures are measured once on this synthetic manifest, as the best of 12 rounds of thread CPU time. Its regions enclose only the sample, which flatters them.

| Rows | Router | Pinned, MB | Microseconds per probe | Shards, workers per probe |
|---|---|--:|--:|--:|
| 2B `manifold` | 0.4.0's, with its manifest | 81 | 1,239 | 266, 71 |
| | Without the manifest, and with one triangular matrix of separations instead of two square ones | 45 | 1,288 | 266, 71 |
| | Also without the regions of small subtrees | **16** | **794** | 270, 71 |
| 2B `skewed` | The same three | 67, 37, **13** | 71, 94, 84 | 41, 10 in each |
| 10B `manifold` | The last; the file has 41 MB | 28 | 1,101 | 376, 53 |

The guess that `skewed` needs the subtrees' regions was wrong: the planes and the inner nodes' regions exclude the same shards. A subtree with
at least 1/4,096 of the rows keeps its region, so small datasets are routed as before.

## Decisions

- **The file keeps the summaries; memory does not.** Repair, verification and the rebuild of a lost manifest depend on them, and older manifests gain without a migration.
  Above the cache's limit a node drops the decoded manifest, and keeps the router and the summaries of its own shards.
  The cost that remains is sending and decoding the whole file on every node once per version.
- **The last level's centres stay.** They are half of the router. Without them a probe would go to every shard below a node of up to 16 million rows. That was not measured.
- **A shard is any set of subtrees.** A node lists its shards, and a leapfrog intersection replaces the test of a range. Seeds are the first shards of the best-first descent.
- **Seeds widen by a factor of 8** while a filter leaves fewer than k hits. A step that counts the matches of every shard would route better, but calls all workers for every filtered query.

## Roofline, and spreading

A print is 2,900 probes, so routing alone takes 2.3 s of one core. Even a router four times as fast would take over half of a target of 1 s, so the work is spread instead.

| Option | Outcome |
|---|---|
| Relays route within their own group | Not built. A node always uses the same 20 relays, and each would descend the top levels for all probes; the receiving node would still send and merge everything. |
| Other nodes take whole batches | Chosen for candidate lists. The delegates are the nodes to which connections are already open, and each has relays of its own. With 22 batches, routing takes 0.1 s on each (extrapolated). |
| Clients send batches to several endpoints | Chosen for plain queries, six at a time: 0.4 s of routing in sequence (extrapolated). |

A delegate answers for a pinned version, and its votes count only if its revision is the receiving node's. Otherwise, and after a failure or
an unanswered progress check, the receiving node searches the batch itself. [Coarser routing](prints-at-scale.md) has since cut these times to a tenth.
