# Snapshots and dataset revisions

## Problem

A version identified an answer completely only because nothing can change the rows of a version. Deletions, corrections and unindexed rows
end that, so an answer must also name the state of its dataset, and a client must be able to exclude older states. Three places also had their
own rule for a request's chunks: builds filtered by build id, the chunk locator did not filter at all, and row reads scanned all chunks linearly.
`SnapshotChunks` replaces them, and a row read now takes a binary search.

## Where the revision is stored

| Option | Result |
|---|---|
| The catalog's revision | Grows with every progress report, so almost every `min_revision` would make a node catch up. Not built |
| Derived: twice the last file id, minus the present files | Needs no storage, but counts files, not imports, and cannot count edits |
| A counter that every replayed command advances | Wrong: each coordinator replays format 5 from another snapshot, so they would disagree |
| A map by dataset name, which only commands of format 6 advance, starting from the derived value | Chosen. It outlives a deletion without a tombstone field |

`CatalogEditor.putDataset` advances the revision when the files change, so no command can forget it. A recovery continues above twice
the number floor. The floor itself is not enough, since a derived revision counts each skipped file id twice.

## What a worker needs

"Use exactly the request's revision or refuse", taken literally, makes every worker ask the leader after every import, and fails queries
when there is none. But imports and file removals change no row of a version. `SnapshotKey` therefore carries the revision and the last
revision that *edited* the build's rows; a worker refuses only if it lacks the latter. No command edits rows yet, so only a unit test
reaches that refusal. A search request grew by 17 bytes, including its format version.

## What `min_revision` costs

Clients send their highest revision by themselves, which turned two harmless lags into possible outages:

- After a restart without a leader, nodes serve the last catalog that a majority of logs proves committed, and only version changes were
  followed by such a proof. The last import could be missing. Revision changes now get the same `RecordCommit`: one more log entry per import.
- Workers learn of a commit with their next heartbeat, up to a second later. If a coordinator answered a query in that second and all
  coordinators then failed, that client got 503 until a leader returned. The leader now has three workers fetch each new revision at once,
  and gossip does the rest. A window of about two round trips remains (K613, for which `RevisionTest` has a test that is expected to fail). Waiting for all workers, as a version switch does, would cost every import
  a second while a machine is down, and would not close the window either, because a coordinator can answer before the acknowledgement.

For the same reason clients take the revision only from answers, not from the status that an import returns.

## Cluster ids

A test cluster that is recreated at the same endpoints starts again at revision 1, and would refuse a long-lived client for ever. The client
therefore sends `known_cluster_id`, and another cluster ignores the bound. That alone would also drop a lower `min_revision` that the caller gave,
and the bound known from the answering cluster, so the client checks the answer against both and repeats the query if needed.

## A wrong diagnosis

The added messages shifted the simulation's random stream, and `DisconnectedClientTest` failed: a cancelled search kept its memory for over 8 s.
The first guess was a cancellation that overtakes its call. Repeating cancellations made the test pass, but only by shifting the stream again: on
a third stream it failed, and no repeated cancellation had found a call. The memory was held for 21 s, which fits the one simulated slice in 100 that
takes ten times as long, up to 22 s. The test now waits for such a slice, and makes any slice that starts after the cancellations last at least 200 s.
