# K143: a test restore stopped the running cluster

**Found by** an independent model tester (operator).

**Symptom.** A backup was restored on other addresses while the original cluster ran. The original then reported `recovery_required`, or without TLS its nodes exited as replaced. No data was lost then; in later variants the original's nodes answered from the copy's catalog, and deleted newer files.

**Cause.** The copy has the original's `cluster_id` and certificate authority, and its catalog holds the original's addresses. Its nodes called the original's leader with a later epoch.
The original saw what it would see after a forced recovery on one of its own coordinators, and must then stop ([K37](K37-abandoned-forced-recovery.md)).

**Failed attempt.** At first only the manual changed, and demanded a separate network. That left the default unsafe.

**Fix.** Of two nodes of one cluster, the one with the later `cluster.json` lists the other. A node of the copy and one of the original list each other nowhere.
So a caller states in its hello whether its file lacks the address that it has dialled. If so, the receiver admits it only if its own file or catalog
lists the caller's name at the caller's address (`PeerAdmission`). The catalog covers nodes that were added from different copies of the file.

The check precedes every request, so the copy's leader cannot poll the original's workers or give them files either. The nodes of K37 and
[K38](K38-replaced-coordinator-returns.md) dial the addresses in their files, and are admitted as before.

| Rejected | Reason |
|---|---|
| Ignore the registered addresses that `cluster.json` omits | They let a node with an outdated file find new coordinators |
| Ignore those whose generation is below that in `cluster.json` | Misses addresses that were edited by hand, and nodes that the copy leaves out |
| Accept a later epoch only from a registered address | A worker of the copy could still register under its name, with a higher generation |
| Give the copy a new `cluster_id` | A new command, and a restore without it would stay unsafe |

**Second fix.** Another tester restored five coordinators and deleted one from the copy's file. Four of five are a sufficient poll, and Ratis dialled the fifth at the address in the
log, which was the original's. That coordinator joined the copy's group, and the conflict then stopped all of the original's. A member now dials only the Raft addresses from its
file or from a poll, which passes the check above. Ratis needs an address for each voter, so any other one gets the member's own, where its messages are refused.
Two voters whose files omit each other therefore exchange no Raft messages.

**Third fix.** A running node keeps the addresses of its start. If the copy used a retired coordinator's machine, the original's nodes called it, had their keys refused as
replaced, and exited. The hello now states the name and generation that the caller expects. Any other receiver admits only a caller that its own file lists, and checks this before the key.
A node that was replaced at its old address thus refuses a member that its file omits, until the file is current. A copy that has the retired node's name,
generation and address cannot be told from that node.

**Fourth fix.** A third tester ran the copy of a replacement on the replaced machine. The original's running nodes still listed that name there, admitted its calls, and adopted its catalog.
The hello now states the caller's generation, and a file admits no later one than its own.

**Limit.** Each fix left another way through an address that the original had used, so the manual excludes those, and the README lists the rest as a known issue. A copy whose `cluster.json` lists an address of the original is configured to join it. Its files and messages equal those of a documented replacement.

**Cost.** One optional field in the hello. Two nodes whose files omit each other connect only once the receiver's catalog lists the caller, and a refusal is retried after 5 s.
Without TLS, a replaced worker that reaches only a leader which its file lacks is refused instead of being told to exit.

**Tests.** `RestoredCopyIT`, with raised and with unchanged generations, `PeerAdmissionTest`, whose `refusesACopyOfARetiredNodeOnItsOwnAddress` is expected to fail, `TransportSecurityTest.onlyTheConfiguredNodeEndsACallerAsReplaced`, and
`MembershipTest.voterThatOptionsOmitGetsNoEntryUntilItHasPolled`.

## Nodes keep the files of the lost commands

This rule lost data, and [another](K254-orphaned-files.md) has replaced it.

Admission cannot exclude the copy, so the fifth fix makes its recovery reversible. `BeginEpoch` records the ids that the recovered history skips, and the imports that were open
(`SupersededOwners`). Nodes keep the chunks, labels and manifests of those ids in place. A forced recovery of the superseded log lists them again, and its index files are rebuilt.
This also covers [K37](K37-abandoned-forced-recovery.md) and any recovery of the wrong coordinator.

Deleting a dataset must delete its bytes, but neither a file nor the recovered catalog shows which dataset a lost import appended to. So the deletion of any dataset
that predates the recovery ends the retention. Files that the recovered history has committed are collected as before.

| Rejected | Reason |
|---|---|
| A worker keeps whatever the first catalog of a new epoch does not list | One that was down meanwhile would keep a deleted dataset. Only this rule would cover [K178](K178-restored-first-machine.md), where both histories issue the same ids |
| Rename the files, or move them to another directory | They would have to move back before the first report, and an interrupted move needs its own recovery |
| Keep index files and row files too | They can be recomputed, and take about twice the size of the input per version |
| Delete the files after some days | The loss would then need no action of the operator |

**Cost.** The files use disk space until the operator deletes them, also those of an import that was open at the recovery and is aborted. They delay no drain, so erasing a drained worker loses its copies.
One more field in catalog format 5.

**What remains.** The original still stops or answers from the copy's catalog until the operator undoes the recovery. What is deleted through that catalog meanwhile is deleted on the original's workers.

**Test.** `OrphanedFilesTest`.

**Fixed in 0.5.0.** A restored copy now has its own cluster id, whichever addresses it uses. See [cluster-identity](cluster-identity.md).
