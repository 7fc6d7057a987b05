# K270: an abandoned recovery blocked the restart of the other coordinators

**Found by** a comparison of the fault tests with those of 0.4.0. `AbandonedRecoveryTest` required there that the two other coordinators commit after their restart.
With that assertion restored, no leader was elected within 90 s.

**Cause.** A restarted coordinator needs the replies of all three voters, since one disk may be an old copy. In 0.4.0 the member with the abandoned recovery replied, and counted as an empty disk.
It now has [another cluster id](cluster-identity.md), so the transport refused it.

**Fix.** `--force-recovery` stores the former cluster id and log position (`FormerCluster`). Until the adoption deletes that file, the member answers the polls of the former coordinators as
*departed*. The transport serves them no other method, and sends no request over such a connection. A poll counts a departed member as one lost disk if another log is higher than its former
one and no member names it as a witness. Otherwise it counts as no reply.

**Why no histories mix.** The reply has no entry, vote or term of the new cluster, and the member stores nothing from the request. It equals an empty disk that is erased after each poll,
which the rejoin rules already tolerate. A fence and a stored claim only restrict later votes and acknowledgements, and a departed member casts none. For the same reason it is not part of the
majority that stores a removal. Its real position and its own claim are in the reply, so a member that was replaced meanwhile is ignored like any former machine.

| Option | Result |
|---|---|
| Count the transport's refusal as an empty disk | Not built. A refusal is cached for 5 s and has no claim, and an adopted recovery would revive the former cluster |
| Answer with a second store of terms and claims | The first analysis assumed this was necessary. It is not, as shown above |
| Answer with the whole former state, marked as damaged | Not built. Its applied ranges or an epoch of an earlier release could stop the running members, and an uncommitted last entry would be a vote floor that nobody reaches |
| **Answer as a lost disk, beside a higher log only** | Chosen. The manual recovers the highest log, so a recovery that follows it never revives coordinators whose directories were not moved aside |

**An abandoned restore** had the same effect, because its directory has no former cluster. `--restore` now stores the backup's cluster id with the empty position, so the member answers as the empty disk
that it was before the command. The disks cannot tell that from a restore whose operator has failed to move the other directories aside. Those coordinators then run again, as beside any empty disk,
and `adopt` refuses until they are stopped.

**Limit.** A backup from before the latest recovery names an earlier cluster, so the others wait for that member as for a voter that is down, until it starts with an empty directory.

**Tests.** `AbandonedRecoveryTest` has the assertion of 0.4.0 again, and two cases in which the former cluster must keep waiting. `RejoinModel` has the departed reply.
`RestoredBackupTest.restartedMajorityCommitsBesideAnAbandonedRestore` fails without the stored id. `ForcedRecoveryIT` covers the transport, with TLS.
