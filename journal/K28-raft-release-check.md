# K28: an old coordinator left an upgraded cluster without a leader

**Found in** the project's own records.

**How it showed.** One of five coordinators kept running the old release and won an election. No upgraded node could call it.

**Cause.** Only the node transport checked the release, and a running member needs no poll to ask for votes.

**Fix.** Each Raft request names its sender's release in a protobuf field that Ratis passes on (`SenderStamp`). A request without it, or from
another minor release, is refused before Ratis sees it.

**Cost.** Shared with [K38](K38-replaced-coordinator-returns.md).

**Test.** `RaftPortTest.candidateOfAnotherReleaseGetsNoVote`.
