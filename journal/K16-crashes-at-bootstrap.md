# K16: crashes alone required a forced recovery

**Found in** the project's own records.

| How it showed | Cause | Fix |
|---|---|---|
| Only one member of a new cluster had entry 0, and it crashed again after the others had started | A running member did not report its bootstrap marker, so two empty logs looked erased. The model reported it, and so missed this | It reports the marker while its log is empty |
| An only voter crashed while adding the second | The follower had an entry that the leader had not flushed, which equals an old copy of the leader | A leader that is the only voter, in either half of a joint configuration, sends only flushed entries |

**Rejected.** Accepting the longer log instead: its holder may be no voter yet, and then cannot lead.

**The script.** Its case `only_voter` now ends with "coordinator-0 wrote the joint configuration before the SIGKILL in 4 attempts", exit
status 2. It needs a follower whose log is longer while the leader lacks the joint configuration, and the fix is that this state cannot arise. The
other three cases pass. An independent model checker confirmed that: its run also failed to set the case up, and three variants of the kill regained a leader.

**Cost.** While the second voter is added, its fsync follows the leader's instead of overlapping it.

**Tests.** `StaleQuorumTest.runningMembersOfNewGroupDoNotCountAsErased` and `SoleVoterTest`. `RejoinModel` no longer excuses this stop.
