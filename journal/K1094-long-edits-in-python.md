# K1094: Python gave up on a deletion that took over two minutes

**Found by** an independent model tester (clients), by reading, with the two smaller faults below.

**Cause.** The duration of a deletion, a correction and `recover_deletions` grows with the dataset. Java waits while the node confirms that it serves such a request, but Python did so only for exports and restores.
It ended each attempt after `request_timeout`.

**Fix.** The three calls are long-running, like Java's.

**Also fixed.** A label column of `datetime64[ns]` was stored as the digits of its nanoseconds, and is now refused like other timestamps. Java's `ColumnValues.fromMap` threw `IllegalArgumentException` instead of `ApiException` for a refused value.

**Tests.** `test_edit_outlasts_the_request_timeout_while_the_node_serves_it`, `test_nanosecond_timestamps_are_no_integer_labels` and `FilterOperandTest.valueThatAnImportRefusesIsRefused`. All failed without the fix.
