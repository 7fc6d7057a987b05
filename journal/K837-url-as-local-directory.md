# K837: an export to `s3a://bucket` went to a local directory

**Found by** an independent model tester (clients), as a lead.

**Cause.** Any location that did not start with `s3://` was a path, and `s3a:/bucket` is a valid relative one. A backup then stays on the machine that made it.

**Fix.** Every path argument of the command, and the location of Python's exports and restores, refuses text that starts with a scheme and `://`. `./s3a://x` still names such a directory.

**Tests.** `ArgumentsTest.failsWithOneMessage` and `test_url_with_another_scheme_is_no_directory`.
