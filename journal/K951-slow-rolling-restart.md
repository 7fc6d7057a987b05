# K951: a rolling restart under load delays queries by seconds

**Found by** the reproduction script of [K258](K258-rolling-restart.md), on `2e5a2146`. It is a regression, and **open,** without a test.

| Program | p99 during the restarts, ms | Failed queries |
|---|--:|--:|
| `2e5a2146`, beside three other scripts on other cores | 4,163 | 0 of 13,802 |
| `2e5a2146`, beside the run below | 8,102 | 36 of 14,166 |
| 0.5.0 | 386 | 0 of 12,165 |

The script had passed twice earlier, last at `44489ad9`. The cause is not isolated. The later changes on the query path are the two limits on shedding (`10b6cbb3`, `f00b4f91`), the slot for kNN queries in the
overload window (`399991d3`), the serving limit (`5ceb10f6`) and the carrier watchdog (`84e4f9d5`). Cold JVMs also had [a p99 of 3.5 s on 400 workers](night-at-full-size.md), before `f00b4f91`.
