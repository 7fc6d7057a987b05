# Standby filters

## The question for separate machines

With two of 30 workers dead, the standard load's 2% of partial boxes raised the p99 from 0.4 s to 40 s ([K500](K500-overload-after-a-loss.md)). Which filter on the other
replicas ends that at the lowest cost to the night? One machine cannot answer: its page cache holds all chunks, so a remote row costs no disk read, and a
copied byte costs no network or TLS time. The smallest cluster that is known to show the collapse has 30 one-core workers with 10M rows each.
