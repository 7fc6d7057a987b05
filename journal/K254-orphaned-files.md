# K254: a forced recovery deleted an acknowledged import

**Symptom.** An old copy of the only coordinator ran with the three workers that had missed an import ([K1](K1-old-coordinator-copies.md)), and gave the same id to another import. The other workers
then exposed the loss. After the forced recovery that the error advises, they deleted all replicas of the first import within 80 s.

**Cause.** `BeginEpoch` recorded which owners the lost commands could have had: the ids above the last one, and the open imports ([K143](K143-test-restore.md)). That assumes that the recovered log is a
prefix of the lost one. Here it had diverged, so the lost import had the id of a finished one, and its files were ordinary garbage.

The same rule had two more defects. Deleting any older dataset ended the retention for all datasets, and deleting a recreated one did not ([K239](K239-files-of-a-lost-dataset.md)). Both came from
inferring the operator's intent from an unrelated command.

## Decision

The catalog cannot know what it has lost, but a disk does. When a node first sees another `Catalog.findHistoryId`, it marks each file that cannot be recomputed and that this catalog has
not committed. Only `orphan purge` deletes a marked file. K143's entry had rejected this rule, because a worker that was down keeps a dataset that was deleted meanwhile. That is still so, but the
files are now listed and counted, and keeping too much can be corrected.

| Option | Result |
|---|---|
| Protect more ranges of ids | No range separates two imports with one id |
| Put the history's id into file names | The name is in each header and salts its checksums, so existing files would need another rule. It also misses a file of this history's ancestor that only a lost command committed |
| Rename the files, or move them | An open import's files must stay readable, and a restore of a later catalog needs them back before the first report |
| One list file per node | Needs free space, a format, and a rule for its corruption |
| **An empty marker per file, then one for the history** | Chosen. A crash in between repeats the comparison. If the disk refuses a marker, the files are protected in memory until it succeeds |

Files can keep their names because each name has a hash of its content: the new history writes the same name only with the same rows.

Row files are kept only if the catalog does not know their build. Those of a known build duplicate known input, which is checked before their deletion ([lost-input](lost-input.md)).
A kept row file keeps its index file, which holds the ids in row format 1.

## Drains and removals

A drain that waited for a purge would force the operator to destroy the files in order to retire a machine. It copies them instead, until three accepting workers have each chunk, and one has each other file.

A removal concerns a node that cannot be asked, and heartbeats end with the leader's term. The leader therefore commits each node's count when it changes, at most one command per 2 s, and none in a
cluster that was never recovered. A worker without a report for the current history counts as a possible holder, since the three workers of the symptom were exactly such workers.

## Getting the rows back

In the symptom, the log that lists the import no longer exists, so undoing the recovery is no answer. Appending the chunks to a dataset on the server was rejected: no file names its dataset or
shows that its import was complete, so a person has to look first. `orphan export` writes JSON Lines, and the ordinary import applies the dataset's schema.

## A wrong guess

At first a marker was dropped only when a pass saw its file committed. A test committed an interrupted import and deleted the dataset within one pass, and the file stayed as an orphan.
A node now also remembers which marked files the new history has listed.

## Limits

- A file that the new history writes before a node's first pass, about a second, and never commits, becomes an orphan too. Edit files above the id floor are
  exempt. An independent run under load found that such a file counted as a lost deletion, which no decision covered, so its dataset answered nothing for good.
- Coordinators that lose commits without any node noticing change no history id, so nothing is marked.

**Tests.** `OrphanedFilesTest`, `OrphanExportTest`, `OrphanCommandsIT`.

## The resulting rules

A restore or a forced recovery can drop imports and builds from the catalog. Each node then keeps its chunks, label and attribute files, row files and
manifests that the catalog has not committed, until you purge them. Deleting a dataset does not delete them. A node that was down does so when it
returns, and then also keeps what was deleted meanwhile. `node list` shows each node's `orphaned_file_count`.

```sh
gngtree orphan list                     # one line per import or build; add an id for its files
gngtree orphan export 17 --output lost  # one JSON Lines file per chunk
gngtree dataset import prints lost/*.jsonl --vector-column vector --label-column label
gngtree orphan purge 17                 # or --all
```

To get the rows back with their ids and versions, restore a catalog that lists them. Otherwise export and import them as above, which gives them new ids.

| Subject | Rule |
|---|---|
| Contents | An import's lines have `vector`, and `label` and one field per attribute if it had those. A build's lines have `id` and `vector`, and matter only if chunks are lost too. |
| What no file records | Its dataset, and whether its import was complete or acknowledged. Compare `row_count` with your source. |
| Incomplete exports | `missing_indexes` names the gaps among the chunks. `unmatched_files` names the labels that fit no single chunk, which go to the subdirectory `unmatched`. Two lost imports can share an id. |
| `unreachable_nodes` | Their files are neither listed nor purged. Repeat the command when they run. |
| Replicas | They are [scrubbed and repaired](K600-orphan-repair.md). A drain copies them to other workers. |
| `node remove` | Gets 409 for a worker that has orphaned files and was not drained, or that has not run since the recovery. `--abandon-orphaned-files` overrides that. |
