# K57: a delayed reply undid a client's second deletion of a name

**Found by** an independent model tester (limits).

**Symptom.** After deleting a dataset for the second time, a threaded client accepted answers for the deleted dataset from a node that was cut off.

**Cause.** A reply may lower the known generation only if nothing was recorded since its request was sent. Both clients tested that by comparing generations, and every
deletion stores 2^63 - 1.

**Fix.** Each entry also has a change count, in Python and in Java. The Java client's exception for servers of 0.1.0 is deleted.

**Cost.** None.

**Tests.** `KnownGenerationsTest.delayedReplyDoesNotUndoASecondDeletion`, and `test_delayed_reply_does_not_undo_a_second_deletion` in Python.
