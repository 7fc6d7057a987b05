# Moving input to added workers

**Problem.** An added worker built and served its share of the next version, but held only chunks that were imported later. The old workers' disks
stayed as full, and a first build, a new seed or a lost row file read only from them.

**Mechanism.** A move lists the target at the source's index, and the source as a surplus. Repair already drops a surplus only once all other replicas
are confirmed, keeps the zones, and gives up a target that fails. The collector checks the new replicas before it deletes the old one. So the
balancer adds no rule on which durability depends. It pauses during builds, and has at most 8 unconfirmed files per target.

## Which file moves where

Every distinct set of replicas is one more triple of failures that loses rows, so the choice matters more than the balance.

| Option | Verdict |
|---|---|
| From the fullest worker to the emptiest, file by file | Rejected. After a doubling nearly every chunk has a copyset of its own: 76,000 instead of about 530 at 10B rows (calculated) |
| To the copysets of the new placement | Rejected. A change of members reshuffles all copysets, so a move copies three replicas, and overloads the target's two peers |
| Keep one source and copyset per target until the two are equal | Rejected. The source falls to half of the mean and becomes a target itself |
| **The same, within a band of 10% around the mean** | Chosen. No move takes a worker out of the band, so nothing cascades |

The band is at least four chunks wide on each side, so small datasets stay where they are. A target keeps half as much free space as its source, or
equal shares would fill a small disk. With at most three zones their totals are fixed, and each is balanced by itself.

## Measured

Once, on loopback: three one-core workers with 3M rows, and three added under 5 queries per second. Within 35 s of their start each new worker had
257 MB, the lower bound of the band, and 70 s later the old ones had dropped from 771 to 514 MB. None of 806 queries failed, the 252 compared answers equalled a scan,
and no file was under-replicated at any sample. Each new worker then built five shards.

The first planner checked the confirmations of every file in every pass, which took 15% of the leader's profile at 76,000 chunks. It now
groups the files by their replica lists, and checks only those that it is about to move.
