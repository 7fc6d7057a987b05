# K199: the directory of a finished test restore superseded the original's catalog

**Found by** an independent model tester (operator). **Fixed.**

**Symptom.** A test restore ran on spare machines and was stopped. One of them later replaced a failed node, with the test's data directory still on it.
As a coordinator, it made the intact majority discard their logs. As a worker, it stopped the leader with `recovery_required`.

**Cause.** The directory has the original's cluster id and node name, and a confirmed forced recovery, which supersedes the original's epoch.

**Fix.** A data directory records the nodes of its last `cluster.json` (`RecordedNodes`). Within one cluster, `init` only raises generations. A test restore has moved or deleted every node,
so the original's file does not descend from its file: it lists some other node with an earlier generation, or with the same one at another address. A node whose own generation has changed then refuses the directory.

| Rejected | Reason |
|---|---|
| Refuse each directory of another generation | A restore on other machines, and a disk that moves to a replacement, need it |
| Also check under an unchanged generation | An outdated `cluster.json`, or a cluster whose addresses are all edited by hand, must start |
| A group with a leader ignores a later epoch | It may be the side that the operator has given up, behind a partition |

**Limit.** The check passes if both the test and the replacement edited the addresses by hand, or if `init --replace` has since replaced every other node of the test in the original.
The directory and `cluster.json` then equal those of a test cluster that has moved, as in [K143](K143-test-restore.md). The recovery can then be undone as described there.

**Cost.** One small file, which is written when the nodes change. If a disk moves to a replacement while another node's address is edited by hand, the operator must delete that file, as the message says.

**Test.** `RecordedNodesTest`.
