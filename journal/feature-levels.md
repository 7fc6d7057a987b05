# Feature levels and strict decoding

## Problem

Nodes connected only if their releases had equal major and minor numbers ([release-numbers](release-numbers.md)), so every upgrade
stopped the cluster. That check could not simply be relaxed. Workers apply catalog commands too, the codec dropped an unknown field
silently, and the history hash covers the entries, not the state: two releases could have diverged without any sign.

## Decision

A program supports a range of levels, each member registers its range, and the catalog holds the active level. The invariant is that
**every member's registered range contains the active level**. The state machine keeps it, so no race between a downgrade and
`FinalizeUpgrade` can break it: whichever commits first wins.

| Case | What stops it |
|---|---|
| A member, running or not, lacks the new level | `FinalizeUpgrade` is refused and names the member |
| The previous program returns after the level was raised | Its peers refuse it, which ends its process |
| It connected just before the level was raised | Its registration is skipped, and the leader's reply ends its process |
| A program has dropped the active level | The same reply |
| A delayed `finalize-upgrade` arrives during the next upgrade | Its idempotency key, or the record of its refusal |
| New code issues a new command or field too early | The leader encodes nothing whose `@SinceLevel` exceeds the active level |

The Raft port compares only the two programs' ranges, since it must work before any catalog is known.

Release 0.5.0 has level 1, which a catalog without a level also has. Giving 0.4.0 a level 0 would have required writing format 5 and
gating every feature of this release, for a rolling upgrade that 0.4.0 itself refuses. A new cluster takes the highest level of its first
registration, or every installation would begin with `finalize-upgrade`.

A build records the level at its start, since duplicate tasks and rebuilt shards must produce equal bytes. Storing one version per
file kind was considered, but task outputs and shuffle segments have formats too, and a level covers them all. Only row files have two
versions so far, and theirs was already stored.

## Strict decoding

Strictness alone would make any new field fatal to the previous program, even with the value null, because the encoder wrote nulls. It now
omits them. Messages use the same mapper as the catalog: a command travels to the leader as a message, where an old leader would have dropped
its new field before encoding the entry.

Decoding formats 2 to 5 leniently would have needed no declarations, but a renamed field would then lose its value silently. Instead a
record lists its removed fields in `@JsonIgnoreProperties`. The stored release archives cannot check this, since they hold only the commands
that one script causes. So each released jar encoded one sample of every command and of the snapshot, with every field filled by
reflection: 24, 25, 28 and 35 samples for formats 2 to 5. `ReleasedCatalogFieldsTest` decodes them.

## Tests

`FeatureLevelTest` injects the ranges 1, 1 to 2 and 2 to 3 into one program. [rolling-upgrades](rolling-upgrades.md) has the runs with two programs.
