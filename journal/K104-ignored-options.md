# K104: three options had no effect, or another one than documented

**Found by** an independent model tester (clients).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `--ignore-column train` still imported `train` from HDF5 | The reader never looked at the option | It excludes datasets from the choice | `Hdf5LinksTest.followsSoftLinksAndSearchesGroups` |
| `query --version 1` was answered from version 2 for a line with `min_version` | Either field of a line switched off both options | Only a line's `version` does. A `min_version` above `--version` is an error | `ClusterCommandsIT.importsBuildsQueriesAndManagesDataset` |
| With `--retry-timeout 0`, a long call ended after 120 s | A single attempt sent no probes | It probes as other attempts do | `WriteRequestTest.longCallWithoutRetriesOutlastsTheRequestTimeout` |

The tester's script cannot pass its third case. Its proxy holds the reply for 130 s after the node has finished, which a client must treat as a [lost reply](K74-lost-reply.md).

**Cost.** None.
