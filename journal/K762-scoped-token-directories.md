# K762: a token for one dataset read the exports and input files of others

**Found by** an independent tester (access).

**Symptom.** After `export --on-workers` of one dataset, an admin token for another one restored that directory into its own dataset, and an import token
loaded a part of it. Neither holder had access to the directory.

**Cause.** `DatasetScope` checked only the dataset in the route. The workers have one list of directories for all tokens, and a file in it belongs to no dataset.

**Fix.** A token with datasets may name only `s3://` locations, for which the caller supplies the credentials. `DatasetScope` checks the parsed body of
`load`, `file-digests`, `export` and `restore` before the operation runs. An export is included, since it could add files to the input directory of another dataset.

| Option | Verdict |
|---|---|
| Compare the manifest's `dataset` in a restore | Leaves `load`, and the input files of other datasets |
| Separate directories for exports | Leaves `restore`, and the input files |
| A list of directories in each token | A new catalog field, so it needs feature level 2 |
| **Refuse local locations** | Chosen. It works at level 1 |

**Cost.** Such a token can no longer use `--on-workers` with a shared directory. A node of 0.5.0 accepts the requests until it is upgraded.

**Test.** `AccessControlTest.tokenWithDatasetsOpensNoDirectoryOfTheWorkers`. Without the fix, all four routes answered 200 or 204.
