# K625: three checks that never finished or cannot see a change

Known from the project's own records. **Partly done.**

**`RejoinModel` with forced recoveries.** Each of the three large bounds ran once, with the current rules and a heap of 5 GiB, on a busy machine.

| Scenario | States | Result |
|---|--:|---|
| `3 3 TOLERATED 0 1 0 1 1 1 1` | 1,140,669 | No violation, in 105 s |
| `3 3 TOLERATED 0 2 0 1 0 1 2` | 8,835,620 | No violation, in 445 s |
| `3 3 TOLERATED 0 2 0 0 1 2 1` | Unknown | Stopped after 600 s, without a violation until then |

**The feature-level guard** still misses a field whose meaning changes while its bytes do not. A listing cannot show that; only a run beside the previous release, `benchmarks/measure-upgrade`, can.

**The version of 10 billion rows** was not verified. Its cluster no longer exists.
