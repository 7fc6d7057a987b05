# K1175: after a restore, coordinators with empty disks led an empty catalog

**Open.** Found by an independent model tester (final check), by chance in a random history.

**Symptom.** A cluster was restored and adopted. Then all coordinators lost their disks, and started as usual. They answered 404 for the dataset, created tokens and wrote an empty backup. Without the earlier restore they stop. The workers kept their files.

**Cause.** An empty coordinator takes the cluster id of `cluster.json`. The workers have adopted another one, so their connections are refused, and none can show a lost commit.

**Test.** `LostHistoryTest.emptyCoordinatorsOfARecoveredClusterAnswerNoRequest` is expected to fail.
