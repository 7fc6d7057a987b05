# K251: a test failed when a scan was slow enough to show its progress

**Found in** a run of all tests at a load of about 100.

**Symptom.** `LocalCommandsTest.refusesToTruncateAnAnswer` found two lines on standard error: a progress line, and the expected error.

**Cause.** `CommandResult.assertFailure` required exactly one line, but a scan shows its progress after a delay.

**Fix.** It omits leading progress lines of scans and uploads. Exactly one other line must remain. The product is unchanged.
