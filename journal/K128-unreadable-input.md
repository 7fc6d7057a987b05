# K128: input stayed lost although the disks held each of its bytes

**Found by** an independent model tester (storage). **Fixed.**

**Symptom.** A label file or chunk never returned after each replica had got an unreadable sector. A label file also stayed unavailable after its holders were drained, even once their reads succeeded again.

**Cause.** One I/O error discarded the whole piece or page of a copy. Only a replica of a label file merges its copies, and a drain could leave it none, or only full ones.
An unlisted copy took part only in the vote, where a damaged one could win the tie against it.

**Fix.** `ZeroFillingSource` retries a failed read by sector. Those bytes get no vote, and a chunk's blocks with them fail their checksums; such a file still counts as not fully read, and is kept.
Repair gives a lost label file replicas that can store it. They search all workers, and try each unlisted copy whole before the vote. The result must match the catalog's checksum, as before.

**Cost.** Each replica of a lost label file calls every worker, with a backoff of up to 30 s. The replies of `repair.read` and `blob.read-damaged` changed.

**Tests.** `UnreadableInputTest`.
