# K963: with hundreds of datasets, a restarted worker took minutes to become ready

**Found by** an independent model tester (core). Another (stress) had seen an idle worker use 23 to 32% of a core with 1,000 datasets. Release 0.5.0 was ready in 1 s.

**Symptom.** With 400 small datasets and 800 index files, a worker was ready 86 to 122 s after it had opened its port.

**Cause.** Each load of an index summed the cache's entries by priority about ten times, and each priority searched all datasets for its version. The time was cubic.

**Fix.** The version is looked up through its build. The cache sums its entries only if the total of all of them, which it already counts, does not fit the limit in question.

**Measured** once with the tester's script: ready after 1 s, and the 400th build took 0.14 s instead of 0.77 s.

**Test.** `ManyDatasetsTest` counts the visits of cache entries while a 41st dataset is built: 81, and 801 if the cache always sums them. It does not cover the lookup of the version. A full cache is still summed for each load.
