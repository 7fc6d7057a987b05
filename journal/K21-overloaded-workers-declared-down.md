# K21: under overload, running workers are still declared down

**Found in** the project's own records ([heartbeat-overload](heartbeat-overload.md)). **Open.**

**Symptom.** With three workers on one core and 600 clients, 1, 0 and 1 workers were declared down in three runs of 70 s. Without polls it had been 6, 4 and 3.

**Cause.** Polls cover a heartbeat that waits in a queue. What remains coincided with safepoints of up to 16 s, in which no Java thread can answer. The likely cause, which
was not isolated, is a low-priority thread that other processes keep off the core, so that it reaches the safepoint late.

**No fix was attempted in this round,** and the experiment was not repeated. The leader cannot tell such a stall from a pause, which it must detect. A fix
has to prevent the stall, and the low priority of builds is what protects queries.

**Tests.** `LateHeartbeatTest` covers the part that polls fixed. There is no expected failure. The simulation has neither safepoints nor an
operating system's scheduler, so a stall there is a pause, for which `pauseOfAnOverloadedWorkerIsDetectedAfterTheNormalTimeout` requires the opposite result.
With real processes the symptom showed in only two of three runs.
