# K623: a changed fault whose seed cannot be replayed

Found by the independent check of 0.5.0.

**Symptom.** In simulation seed 19, an attempt to drain had timed out, and took effect after the drain had ended. The simulated operator then got idempotency keys, and later commits changed what that seed does.

**Result.** `DrainTest.lateAttemptDoesNotDrainAgainIfItHasAKey` scripts it: the attempt waits in a paused node while its repetition drains the worker and the drain ends.
With a key the worker stays undrained. Without one it drains again, as seed 19 did and as the API states for such a write. The command always sends a key, so the change of the fault was right, and the product is unchanged.
