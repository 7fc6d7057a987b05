# K179: `init --replace` ignored the role of its address

**Found by** an independent model tester (operator).

**Symptom.** `init --replace worker-1 --coordinator ADDRESS` succeeded. An operator who meant `coordinator-1` thus moved a running worker, which then exits as replaced.

**Cause.** The command took the only address from either option.

**Fix.** The option must match the node's role.

**Cost.** None.

**Test.** `ArgumentsTest.initCreatesExtendsAndEditsConfiguration` fails without the fix.
