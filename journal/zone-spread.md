# Spreading replicas over zones

## Problem

With six workers in three zones, an independent check added an empty worker to a zone and drained an old one there. Of 260
chunks, 85 then had two replicas in one zone, and 171 after a second replacement. The new worker held none, and no status
showed it. Such a file is lost with one zone and one further disk.

There were three causes:

- One predicate, "three replicas in two zones", decided both when a write is acknowledged and when repair is finished.
- Three zones were only a by-product of the strata, and seven workers or a fourth zone already break that.
- Repair chose copyset peers of the first surviving replica, whatever their load.

## Decisions

**Two predicates.** A write is still acknowledged in two zones. Requiring three would stop imports and builds whenever
one of three zones is down. New files prefer a third zone, and repair adds it later.

**New files try two workers of a missing zone.** An unreachable zone costs a straggler timeout of 5 s for each worker tried,
so trying all 133 was rejected without a measurement.

**Copysets are corrected, not bypassed.** Computed with `Placement` for 8,000 files on 400 workers. The cells give files with
two replicas in one zone, and distinct triples. The chance of losing a file to random disk failures is about proportional to
the triples, as [catalog-and-placement](catalog-and-placement.md) shows.

| Zone sizes | Before | Random substitute in the missing zone | Also exchanges within a stratum | **Also one substitute per pair** |
|---|---|---|---|---|
| 134, 133, 133 | 40; 272 | 0; 268 | 0; 268 | 0; 268 |
| 4 of 100 | 1,890; 271 | 0; 1,735 | 0; 268 | 0; 268 |
| 5 of 80 | 1,200; 271 | 0; 1,219 | 0; 268 | 0; 268 |
| 160, 120, 120 | 2,210; 271 | 0; 1,763 | 0; 1,338 | 0; 372 |

The first column was unexpected: the five zones of the deployment guide had 15% violations without any drain. The cost is
a less even load. At an average of 60, a worker held 50 to 70 replicas, and now holds 40 to 70, or 20 to 90 in the last row.

**A small zone is not forced to hold every file.** One worker added with a mistyped zone to a cluster with two zones would
otherwise receive a replica of everything. Three zones are required only if no worker needs more than three times the average
load. A factor of two would already give up the spread for zones of 1, 3 and 3 workers.

**Repair chooses the worker with the fewest bytes** in a missing zone. An empty worker thereby takes over the files, and so
the copysets, of the one that it replaces. Moving files between healthy workers for balance alone was not built: each build
places its own files evenly, and moving the first replica of an index file discards its row file.

## What failed

- **The fewest bytes alone.** In `ZoneSpreadTest` the two workers of a zone returned from a long outage, and one received
  the files of both in a single pass. Copies that only improve the spread are now limited to four per worker and pass, and a
  worker that still has the file is preferred.
- **The last live worker of a zone** would by the same rule receive the replicas of all its dead peers. A third zone is now
  skipped for a worker at three times the average bytes, and those files count as violations.
- **Dropping once three replicas are confirmed**, the earlier rule, would remove the fourth replica that is being fetched
  for the missing zone. It could also drop a builder whose heartbeat was merely the last to arrive, with its row file.
  Replicas are now dropped only when all viable ones are confirmed.

## The resulting rules

Each replica of a file belongs in a zone of its own. A write is acknowledged in two zones, so imports and builds continue
while one of three is down. `zone_violation_count` counts the files that lack a zone, and repair moves one of their
replicas as soon as that zone has a live worker with free space.

- A cluster with one or two zones uses those, and needs no third.
- If only one worker is outside the largest zone, a write does not wait for it. Repair adds its replicas, unless it is less than a ninth of the workers.
- A replica on a worker that is down counts for its zone until `repair_delay_seconds` have passed.
- No worker receives more than three times the average load for a third zone. If less than a ninth of the workers are
  outside the two largest zones, two zones therefore count as enough.
- If the count stays above 0, restart or add workers in the zone that has the fewest, or free their disks.
