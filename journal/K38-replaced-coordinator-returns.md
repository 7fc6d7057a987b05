# K38: a replaced coordinator voted beside its replacement

**Found by** an independent model tester (operator).

**How it showed.** The old machine booted after the replacement. With two of the four processes paused in turn, an acknowledged import was
missing from the next leader's log.

**Cause.** A voter was only a name, and the address of a name was that of the latest sender.

**Fix.** `init --replace` and `init --add` give the node a `generation`. It is the Unix time, or one above the file's highest if that is
more, so that an outdated copy of the file or a deleted entry does not yield a lower one.

- Polls carry the highest known generation of each name, which a member stores before it replies (`MemberGenerations`). A replaced
  process's state is ignored, and it exits at the first reply.
- A process that never restarts gets no poll through a one-way partition, so Raft requests carry the generations too (`SenderStamp`). A member
  refuses a sender that knows less than it does. That excludes the old process, and also a leader or candidate that would still count it.
- The leader refuses calls of a lower generation than the catalog lists, and that node exits. This covers workers, whose two processes
  registered their addresses in turn.

**Why this is safe.** The replacement starts like an erased disk, after a poll of a majority plus one. Every polled member then knows the
generation. A request is stamped after it is composed, and the stamp is checked again after the request took effect. So whatever a polled member
did for the old process, or asked of it, is in the state that it reported, and is covered by the vote floor. The old process and the members that
were not polled are no majority.

Two processes with the same name *and* generation are told apart by the claims of [K121](K121-replaced-before-upgrade.md).

**A related defect,** suspected from reading and then reproduced: the leader removed a silent voter that any joining coordinator's `cluster.json` omitted, also if that
was a retired coordinator with an old file and the voter was its restarting successor. Now only a joiner with an empty log, and a generation no lower than the voter's,
has that effect (`MembershipTest.retiredMemberRemovesNoVoterThatItsOptionsOmit`).

**Cost.** About 100 bytes per Raft request, one small new file, and a new optional field in `cluster.json` and in the catalog.

**Tests.** `MembershipTest.replacedProcess…` (two), `DuplicateNameTest`, and the replacement in `RejoinModel`.
