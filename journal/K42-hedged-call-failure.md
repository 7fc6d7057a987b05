# K42: a call that failed after it was hedged failed the request

**Found by** an independent model reviewer, as 7 failures in 200 runs of `ScatterTest` under load, and on a cluster by an independent model tester (scale).

**Symptom.** A scan got 503 although every chunk had an intact, reachable replica. It took two workers down, and a corrupt file and a stall on a third.

**Cause.** `Scatter` bisects a failed call to isolate the item that caused the error, but did so only if the call had not been hedged. The substitutes
exclude the slow node, so an item whose only good replica was there failed because of another item in the same call.

**Fix.** Once a hedged call and one of its substitutes have both failed, in either order, the substitutes are discarded and the call is bisected.
Letting the halves race against the substitutes at once was not built: it doubles the calls in the usual case, in which the substitutes succeed.

**Cost.** The discarded substitutes' work is repeated, only where the request used to fail.

**Test.** `ScatterTest.bisectsACallThatFailsAfterItWasHedged`.
