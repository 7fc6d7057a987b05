# K135: a retired coordinator that started once became a voter again

**Found by** an independent model tester (operator).

**How it showed.** One of three coordinators was stopped, removed with `node remove` and deleted from `cluster.json`. Its machine then started with its
old directory and file, and it voted again. Once it was off, restarted coordinators waited for it.

**Cause.** The leader added every running coordinator that was no voter. A removal left no record.

**Fix.** A removal is now a [claim](K121-replaced-before-upgrade.md) to the name that no process holds. The leader stores it after the change of the voters, and replies
once a majority has it. Claims already reach every later leader, outlive an erased disk and a forced recovery, and end the processes that precede them.

| The removed coordinator starts | Result |
|---|---|
| With a log | It exits, and does not register |
| With an empty directory, and a running coordinator's `cluster.json` omits it | It exits |
| With any directory, after a removal that left one voter | It exits ([K136](K136-one-of-two-coordinators.md)) |
| With a log, after a removal by release 0.3.0 | It exits, and a leader that it reaches records the removal |
| With an empty directory, while all coordinators still run with a file that lists it | It joins. This is a replacement on the same machine, which `MaintenanceIT` performs |
| With a higher generation | It joins |

The removal that a successor causes ([K72](K72-deleted-coordinator.md)) is recorded too, if the successor's generation proves its file to be the newer one.
The file of a removed coordinator removes no voter.

| Rejected | Reason |
|---|---|
| Admit only the names in the leader's `cluster.json` | An added coordinator joins without a restart of the others |
| Record the removal before the change of the voters | If the change fails, a voter is locked out. Of two voters, it would then always fail |
| Record it in the catalog | Polls run before the log is applied, and a forced recovery can lose the entry |

**Second fix.** A coordinator that an earlier release had removed still joined if the leader's file listed it. The leader could not tell it from one that rejoins
with an empty directory and has received only the old entries. But that one has made a claim, and a disk of an earlier release has none. A process without a
claim or a generation now exits, before it claims its name, if its log lists it as a voter and a later log of the same epoch does not. This needs no leader,
which an upgrade does not have at first.

**Open: an empty directory after a removal by an earlier release.** Nothing records such a removal once a snapshot has replaced its entries. The process has generation 0, no log, and a
file that lists it beside the voters. So has a coordinator that `init --add` of that release created and that starts for the first time, and the voters have the same
disks in both runs. That one must join without a restart of the others. Refusing generation 0 would also lock out such a coordinator when it rejoins after a
forced recovery. No acknowledged command is at risk, since it joins like any added member. Repeat `node remove`, which is then recorded.

**Cost.** A removal takes one more poll, and one durable write per voter. Undoing it needs `init --replace` or an empty directory.

**Tests.** `RetirementTest`. A case of `MembershipTest` expected a removed member to join with its old disk, and now erases that disk.
`RetirementTest.emptyDiskOfMemberRetiredBeforeUpgradeIsRefused` is expected to fail.

**Fixed in 0.5.0.** Only `node add` adds a voter. An original coordinator that the files of all voters omit also exits. See [cluster-identity](cluster-identity.md).
