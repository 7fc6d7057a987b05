# K31: a removed node's key keeps full trust (open)

**Found in** the project's own records, by reading; no script shows it.

**Cause.** Both TLS stacks accept any certificate of the cluster's authority.

**What changed.** A *replaced* node no longer registers or votes ([K38](K38-replaced-coordinator-returns.md)). That check trusts the generation
that a process states, so it stops an old machine that boots, but not someone who holds its key.

**Why the rest is open.** No revocation was built; these options were considered.

| Option | Obstacle |
|---|---|
| `node remove` revokes the key | A removed worker must be able to return, because it may hold the last copy of a row. The manual advises that for missing rows |
| Refuse certificates whose name `cluster.json` lacks | Running nodes accept added ones without a restart, and the files of most nodes never list later workers |
| Put the generation in the certificate, and refuse lower ones | Sound, but covers only replaced nodes. It needs a trust manager for the transport and for Ratis, and closing established connections |

A complete fix needs an explicit revocation that the catalog distributes, which is a new operator command. Until then,
`init --rotate-certificates` revokes every old key.

**Test.** `TransportSecurityTest.refusesKeyOfReplacedNode`, expected to fail.
