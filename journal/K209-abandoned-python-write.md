# K209: a Python write that had raised could take effect much later

**Found by** an independent model tester (history). **Fixed.**

**Symptom.** `delete()` through a paused node raised. The program deleted through another node and imported new rows, which the first node deleted when it resumed.

**Cause.** A node drops a write whose connection is closed, but the abandoned attempt kept its socket open for 120 s.

**Fix.** `_cancellation.py` shuts the socket down whenever the caller stops waiting, also on Ctrl-C. An attempt that is still connecting sends nothing.

**Test.** `test_abandoned_write_closes_its_connection`.
