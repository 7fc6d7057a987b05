# Large rebuilds

[performance.md](../docs/performance.md) has the current runs. This page keeps the earlier ones, and what they say about
comparing commits on rented machines. All are measured, on `skewed` rows under the standard load, one run per row.

## Runs

| Seconds | Commit | First build | Rebuild | scan | train | partition | shards | commit |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 2B rows, 400 workers | `4f547d9` | 187.7 | 144.2 | 7.2 | 28.6 | 15.6 | 90.0 | 2.4 |
| | `21925fe` | 163.4 | 138.4 | 6.7 | 19.4 | 31.8 | 78.0 | 2.0 |
| | `ca1a990` | 187.6 | 137.0 | 7.2 | 17.5 | 25.8 | 83.6 | 2.5 |
| Two workers down, and a third lost | `f4010db` | 175.0 | 153.5 | 8.5 | 21.6 | 16.5 | 103.5 | 2.8 |
| Other machines | `e9aa34e` | 149.6 | 119.7, 120.4, 113.0 | 6.7 | 15.9 | 8.9 | 84.9 | 2.9 |
| 200M rows, 40 workers | Shortly before `b2885b4` | 91.3, 102.1 | 89.5, 92.5 | 3.6 | 6.3 | 10.0 | 67.4 | 2.0 |
| | `fd9b4c0` | 91.8 | 83.9 | 5.1 | 6.2 | 6.5 | 64.9 | 0.8 |
| Other machines, with the disk probe; no worker logged a warning | `4017c12` | 100.8 | 94.9, 84.2, 80.8 | 4.2 | 7.2 | 7.2 | 71.7 | 4.3 |

The phases are those of a row's first rebuild. The step from 137 to 120 s is all in `partition`. The restored barrier
([stragglers.md](stragglers.md)) explains up to 10 s of it. For the rest, the slowest sort of the last cluster took 9 s, and those
of earlier clusters 16 s, so **no change of the code can be credited with it.**

## A suspected regression that was the machines

At `e9aa34e`, three clusters of 40 took 101.9, 111.2 and 122.7 s for their first rebuild, against 83.9 s at `fd9b4c0`. I suspected
the new limit on duplicated tasks, and ran the old commit on the first cluster's machines.

| Same 40 machines, one after the other | First build | Rebuilds | Most duplicates at once |
|---|--:|---|--:|
| `e9aa34e` | 107.8 | 101.9, 93.6, 92.4 | 7 |
| `fd9b4c0` | 109.0 | 99.2, 90.6 | 8 |

The limit is 8 there, so it never applied. The remaining 3% is within the spread of two runs, which were not alternated. A figure from
one cluster therefore says little about another: the same commit took 83.9 and 99.2 s.

## Faults, before `b2885b4`

| B3, against 92.5 s undisturbed | Seconds | Ratio |
|---|--:|--:|
| 2 of 40 killed | 93.9 | 1.02 |
| 5 of 40 killed | 116.4 | 1.26 |
| 1 of 40 sharing its core with nine busy loops | 109.8 | 1.19 |

## Uploads

| Upload | Result |
|---|---|
| 5 GB through 16 workers, before the client reused its buffers | 56 s, with 57 s of system time |
| The same at `e9aa34e` ([input-formats.md](input-formats.md)) | 55.0 and 50.5 s, with 10 and 8 s of system time |
| From an 8-core client to 397 workers during repairs | Stopped at 53% after 60 s |
| 10 GB through 3 one-core coordinators | Stopped after 138 s; the floor is about 95 s |

The system time was a real cost, but **it was not what limited the upload,** as I had assumed. The command uses less than one core. The next suspects, the
HTTP client's single connection thread and its 16 KB writes, were wrong too: see [input-formats.md](input-formats.md#where-an-upload-waits).
