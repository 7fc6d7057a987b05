# K134: the documented defaults of `cluster.json` did not apply

**Found by** an independent model tester (operator).

**Symptom.** A file without `repair_delay_seconds` or `scrub_interval_seconds` was refused with "must be at least 1".

**Cause.** The record's components were primitive, so an omitted field was 0. Only `init` knew the defaults.

**Fix.** `ClusterConfiguration` applies them.

**Cost.** None.

**Test.** `ClusterInitializerTest.omittedDelaysHaveTheirDefaults`.
