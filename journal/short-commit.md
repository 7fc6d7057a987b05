# The end of a night

**Problem.** At 2 billion rows on 400 workers, `commit` and `activate` took 5.1 s while two thirds of the cores were idle. `Load version` took 4.0 s of it. Its steps ran in sequence after the last shard:

| Step | Cost |
|---|---|
| The leader creates the manifest, and stores it on three workers | 19 MB to each |
| It travels down a binary tree of nine levels | An inner node handles 57 MB, or 0.5 s of its core (calculated), and the slowest one paces all below it |
| Each node stores it, and then decodes it and creates its router | 0.10 to 0.15 s warm and 0.45 s cold (measured on a faster core) |
| Each worker then rereads about seven of its ten indexes | 210 MB |
| The leader waits for the last node | |

## Changes

| Change | Its own gain |
|---|---|
| The indexes [stay in memory](shard-priorities.md) from their build on | `Load version` 0.52 to 0.41 and 0.27 s on 66 workers (measured) |
| The manifest spreads during `shards`: the upper tree with the first shard, and the summaries whenever half of the remaining shards have finished | The last part has about 0.5 of 19 MB (calculated) |
| A worker loads its indexes while it fetches the manifest | Not timed alone |
| The manifest's replicas are three of the copies that the workers store anyway | `Store manifest` took 0.08 s on 66 workers, with a tenth of the bytes |
| A node stores the file while it decodes it. Decoding skips the regions, which the router decodes anyway, and the tree's hash | Decoding 19 MB took 17 to 37 ms instead of 39 to 88, and 161 to 179 instead of 278 cold (measured, thread time, two alternating runs) |
| The leader commits once 95% of the nodes have the manifest, and the others have confirmed their index files | Not timed alone |

With all of them, `commit` and `activate` took 0.3 and 0.4 s on 66 workers, against 1.0 s with 0.5.0 (measured, two nights and one).

On 300 workers with 1.5 billion rows they took 2.3 s in both nights, and `Load version` 0.8 s (measured; 0.5.0 did not run there). **That misses the aim of 1.5 s. The leader had one core,
which was saturated for 2 s:** five calls per node, the catalog entry of about 60 KB to each, its own copy of the manifest, and the compiler. The workers were two thirds idle.

That run confirmed the indexes in a call of its own, so that the last part could spread while the leader created the manifest. On one core nothing overlapped, and the round took 0.3 s. Now only the late nodes
get a second call, and the upper tree is encoded off the dispatching thread, where it took 0.1 s. Neither change is measured here.

Every replica still confirms its index files, and every first replica loads them, before the commit. A node that is late with the manifest delays only the queries that clients send to it; it searches its own shards without a router.
`activate` still waits for all reachable nodes, because a committed version must answer on each.

A part is a blob that the leader serves from memory, and it takes the manifest's tree. A node that lacks a part at the commit reads it from the leader. The assembled file must have the manifest's checksum, or the node fetches
the file whole, as it does below feature level 2. A manifest below 512 KiB has no parts.

**Cost.** The same bytes as before, and up to five more calls to each node. Each node holds the parts in `BUILD_CACHE` until the build ends. One threshold is new, the share of late nodes.

## Not built, and wrong guesses

- **Building the router incrementally.** The last shards of 400 workers touch most of the 1,024 lowest inner nodes, so little could be kept. Warm, the whole router takes 30 to 50 ms.
- **Reusing the levels that workers have from the pass** would save 9 of the 19 MB, or 0.15 s of a core (calculated). Coordinators and restarted workers lack them.
- **A table in place of the regions' divisions** gained nothing measurable: the router took 31 to 46 ms, against 35 to 58.
- **Relaying the catalog entry,** which is below the relay's threshold of 128 KiB, would save the leader 18 MB, and cost it another call per node.
- **A wider tree** shortens the last part's path, but doubles the bytes of its inner nodes during `shards`.
- **The parts first counted in `MANIFEST_CACHE`.** With many retained versions that pool is full, and `SmallHeapTest` saw it exceeded.
- **I expected decoding to dominate,** because a first measurement gave 1.5 s. That was wall time on a shared core, with the compiler.

Under three times their capacity in queries, 66 workers took 13 s for a commit. Its first attempt lacked some confirmations after 7 s, so it restored replicas and started again. The cause is unknown; the leader now logs the workers without a reply.

**Tests.** `ShortCommitTest` counts the manifest's bytes after the last shard, delays one node, and kills the root of the tree. The first two failed without their change; the third guards the fallback.
