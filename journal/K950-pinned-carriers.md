# K950: a node deadlocks during its start

**Found by** the fault suite, once, on a machine with a load above 200: a coordinator never opened its port, and the cluster waited for it.

## Cause

The thread dump showed a cycle through the scheduler of the virtual threads, which had two carriers:

1. Two virtual threads accepted the first connections. One initialized a class of Netty, and the other waited for that. Both keep their carrier meanwhile.
2. The initializer loaded a class, and waited for the lock of a jar file, which the main thread held.
3. The main thread waited for the monitor of the JDK's cleaner list. A third virtual thread was its next owner, and had no carrier to run on.

Nothing in this is particular to Netty: any class that is first used on a virtual thread can start it, and a one-core worker has one carrier. The accepting code is older than 0.5.0.

## Fix

`CarrierWatchdog` starts an empty virtual thread every 5 s. For each 5 s in which that has not run, it adds a carrier, and it removes them afterwards. It logs only then, since logging can need the same jar file.
An overloaded node can thus have further carriers for a while.

Initializing Netty's classes on the main thread would have removed this one cycle only. More carriers from the start would make it rarer, but change the scheduling of every one-core worker.

## Test

`CarrierWatchdogTest` pins all carriers in a class initializer that another virtual thread must release. Without the watchdog it times out. The original deadlock was not reproduced.
