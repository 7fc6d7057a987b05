# K191: a command of 0.3.0 committed misread chunks after the cluster's upgrade

**Found by** a model fixer, as a lead from [K156](K156-mixed-release-repetition.md). **Fixed.**

**Symptom.** Release 0.3.0 loaded a chunked HDF5 file on its workers, which [misread it](K34-hdf5-short-reads.md), and the cluster was upgraded before the commit.
The 0.3.0 command resumed that import when it was repeated, and committed it if it was still retrying. In both cases its exit status was 0, and 149 of 200 sampled rows were wrong.

**Cause.** [K151](K151-resumed-old-chunks.md) compares only the clients' reader versions, and both requests had none. Nothing recorded which workers had read the chunks.

**Fix.** The node that opens an import records `workerReaderVersion` in it. An opening request or a commit that finds an open import of files with another value, or none,
aborts it. The command then takes its next key, or fails with the reason. An import of files is one with fingerprints or with a chunk that has a file name, as every loaded chunk does.
With real processes of both releases, both cases then stored 5,000 rows, and no sampled row was wrong.

**Rejected.** Aborting such imports periodically on the leader, which races with a commit that is being retried.

**Cost.** The catalog does not record who read a chunk, so an upload with a file name that spans the upgrade must be repeated too. The catalog has one more optional field; entries without
it replay as before. An old command still misreads the files that it reads itself, such as HDF5 from S3 without `--on-workers`.

**Test.** `UpgradedImportTest`.
