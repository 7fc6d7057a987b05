# K224: a recovery that was forced after a conflict counted as abandoned

**Found by** CI, where `StaleQuorumTest.intactMemberStopsGroupOfOldCopiesAndKeepsItsLog` timed out once. The fix of [K37](K37-abandoned-forced-recovery.md) caused it;
no release had it.

**How it showed.** Four old copies met the intact coordinator and stopped. After a recovery was forced on the intact one, it refused to vote, and the old copies
continued with their history. No log of the CI run exists, and 103 repetitions under CPU contention or with delayed fsyncs passed. They did log lost replies,
and dropping all of them gives the same assertion failure.

**Cause.** A recovery supersedes longer logs only if its coordinator has stored a witness of the conflict. It learns of the conflict from the replies to its poll,
but an old copy stops while it handles that poll, so the reply raced with the closing of the log and with the exit.

**Fix.** A member that a witness stops closes its gate at once, as before, and sends its last state to that witness before it exits (`MemberStarter.notifyWitness`).
No rejoin rule changed. If that message is lost too, the recovery must be forced again, as the coordinator's warning says.

`RatisLog.close`, which only tests call, allowed the same outcome: it did not wait for polls in progress, which could store a witness after the recovery had
cleared them. It now waits for every task that writes the member's files.

**Rejected.** Ignoring longer logs that name the recovered member as their witness loosens the rule, and fails if one old copy never met that member.

**Cost.** The exit after a conflict takes one more round trip, or up to 30 s if the witness does not reply.

**Tests.** `StaleQuorumTest.recoveryOfIntactMemberTakesEffectAfterLostPollReplies` and `RatisLogTest.closeWaitsForPollsInProgress`.
