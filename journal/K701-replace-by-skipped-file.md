# K701: `--replace-by` deleted the rows of a skipped file

**Found by** an independent model tester (lab).

**Symptom.** `import left.jsonl new_right.jsonl --replace-by person` reported that the dataset holds `left.jsonl`, and deleted its rows in the same commit.

**Cause.** The keys come from the appended files, and match every earlier row. The command omits held files from the import, so the commit did not know of them.

**Fix.** The commit is refused if its deletion has a row of a skipped file: one that it skips itself, or one in the `skipped_file_ids` of its body.
The command sends those. `--replace-skipped-rows` gives the former behaviour, which a growing directory of retakes needs.

| Option | Verdict |
|---|---|
| Exempt the rows of skipped files | A growing directory would keep every old take |
| Upload the held files too | Sends the whole directory every night |
| Store the ids in the import | Needs feature level 2, and a resumed import would have stale ones |
| **Send the ids with the commit** | Chosen. No catalog command changes |

**Cost.** A nightly `--replace-by` over a growing directory fails at its first retake until the option is added. The command of 0.5.0 sends no ids, and a node
of 0.5.0 ignores them. Two takes in the new files of one command still both stay, because they cannot be told from two hands.

**Tests.** `FileStateTest.replacementIsRefusedIfItWouldDeleteRowsOfASkippedFile` and `FileHistoryIT`.
