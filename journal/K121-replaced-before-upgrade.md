# K121: a coordinator that 0.3.0 replaced can still vote beside its replacement

**Found by** an independent model tester (coordinators), as a gap in the fix of [K38](K38-replaced-coordinator-returns.md). **Open.**

**How it showed.** A coordinator was replaced under 0.3.0. After the upgrade, the old machine started the new program with its old `cluster.json`. With
the processes paused in pairs, an import was acknowledged, and the coordinators then had conflicting histories. An old machine that still runs 0.3.0 is refused.

**Cause.** 0.3.0 wrote no `generation`, so both processes have generation 0. This is the limit that K38 describes.

**Not attempted.** At equal generations, a member could accept only the address in its own `cluster.json`. A member with an outdated file would then
accept the old machine and refuse the replacement, and an address that was edited by hand would no longer work.

**Workaround.** Repeat `init --replace` with the node's present address during the upgrade. With that step, the tester's script passed (one run).

**Test.** `MembershipTest.processAtFormerAddress…`, which is expected to fail, has two processes of one name and generation.
