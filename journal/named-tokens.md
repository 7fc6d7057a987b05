# Named tokens

**Problem.** Token hashes lived in `cluster.json`. Revoking one meant copying that file and restarting every node, an enrolment station needed the admin token,
and the audit log named callers by 12 digits of a hash.

**Decision.** The catalog holds each named token: hash, role, datasets and expiry. A node verifies a secret against its own replica, with one SHA-256 and one map lookup.
The two tokens of the configuration stay, since `adopt` must authenticate to nodes that have no usable catalog.

## Revocation is a deletion

A revocation has the problem of [deleted rows](deletion.md): an isolated node keeps answering from an old replica. It therefore uses the same mechanism. A named token needs the
[read lease](read-lease.md), `EditAcknowledger` waits until every node has applied the change or lost its lease, and the change needs a commit record, so that a restart without a leader cannot go back before it.

| Option | Why not |
|---|---|
| Ask the leader for each request | Queries would stop without coordinators |
| Signed tokens with a short life | Clients need a refresh flow, and a revocation still waits for the life to end |
| Reload `cluster.json` when it changes | 400 copies to keep equal, and a missed one fails open |

None of these was built.

## Cases that shaped it

- **A lost reply to the creation.** Only a hash is stored, so a repetition cannot return the same secret. Replacing the hash would let a delayed duplicate invalidate the secret that the client did receive.
  A secret made by the client would need a hash tool beside `curl`. Each attempt therefore adds one hash to the same token; the unreceived secrets exist nowhere.
- **A new token on a node that lags.** 401 is final for a client, so a node calls a secret unknown only while it hears the leader, and otherwise replies 503. The creation waits up to 3 s for all nodes,
  which is longer than that silence. Putting the catalog revision into the secret would be exact, but after a recovery it gives 503 for a revision that never comes.
- **Unknown callers must not hold threads.** Verification precedes admission, so it never waits for a lease. The prefix `gngt_` keeps all other strings at 401 on any node.
- **A restore** can bring back a token that was revoked after the backup. A token stores the history id of its creation, and is revoked under any other. The cost is that all must be created again; `token list` still shows them.
- **Datasets.** `DatasetScope` decides by the route's path, and refuses what it does not know, so a later route is closed until someone opens it.
- **`--replace-by`** deletes rows, yet the role `import` may use it: enrolling a person again is that role's job.
- **A cluster without tokens** applies a named token that is presented, so roles can be tried on a laptop. A caller without one remains an administrator there.
