# The rebuild from row files on separate machines

## Questions

The pipeline that reads row files, the index patches and the new router have only run on one machine, where a byte on the loopback interface is
almost free and all workers share one disk and one page cache. Two runs answer what that machine cannot.

1. **36 one-core workers with 5M rows each.** What does a night gain over 0.4.0 when bytes cross a network? Do kept codebooks pay for their assembly?
   What limits a night, a print and the p99? Does a build survive the loss of 5% of the workers and the leader? The run also tests the procedure of the next.
2. **400 workers with 2 billion rows.** Are R1, R4, S2 and S3 met, against 0.4.0 on the same machines? What grows with the number of workers?
