# K130: an upgrade lowered the replica count

**Found by** an independent model tester (operator). **Fixed.** A regression of [K68](K68-replica-count.md), in no release.

**Symptom.** A cluster of three replicas was upgraded while only two workers accepted files. Its replica count was then two.

**Cause.** An old catalog records no replica count, and the first leader took it from the workers that accepted files at that moment. A `node remove` in an unconfirmed history could also precede that.

**Fix.** The leader uses the rule of release 0.3.0: the larger of the configured and the accepting workers, up to three. It records the count before a removal too, because its `cluster.json` may predate added workers.
The files' replica lists are no evidence, since a removal shortens them.

**Cost.** A cluster of one or two whose `cluster.json` still lists a replaced worker keeps the raised count that already stopped its writes under 0.3.0. The changelog says to delete that entry before the upgrade.

**Tests.** `UpgradedReplicaCountTest`.
