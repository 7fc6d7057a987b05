# K77: a queued build overtook the running one after a slow election

Found by an independent model tester (history). The running build showed no progress and no `waiting_reason` until the
other had committed.

**Cause.** A new leader's own replica could not synchronize yet, so resuming the build threw before its retry loop. The queue
took any exception for a yield. Both builds then counted as progressing, and the workers discarded the idle workspaces of the
one that really ran every second, which could have kept a large build from finishing. That livelock was not reproduced.

**Fix.** The queue passes over a build only while the catalog shows why it waits. A failure to start or resume is retried
for a minute, and then recorded as the reason. The queue and the workers thus always agree on the progressing build.

**Cost.** A build that cannot start for another reason than disk space holds up the others for a minute.

**Test.** `ResumedBuildTest`, in which the coordinators' synchronization fails after an election.
