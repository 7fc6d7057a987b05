# K1013: a removed file brought a deleted person back once the dataset had another attribute

**Found by** an independent model tester (history). It is a remainder of [K602](K602-deletion-misses-rows.md).

**Symptom.** A file is removed and erased, and a person is deleted, so a copy of the file is refused. Then another import adds an attribute that the file has too. The next import of the directory appended the file, with that person.
An earlier revision of a replaced file returned likewise.

**Cause.** The commit took any file with another column digest for an edited copy. The digest depends on the schema by which the file is read. And only the newest record with those vectors was considered.

**Fix.** Other columns prove nothing, since a file with the same vectors still has the deleted person's rows. A file is refused if the newest record with its vectors, or the newest with its bytes or columns, was removed before an edit.
The first condition counts a file that the commit replaces, which the edits have examined. So the next revision of a held file is accepted, although its older revisions are marked.

| Option | Verdict |
|---|---|
| Also compare the bytes | A re-encoded copy would still return |
| Refuse for any marked record with those vectors | A second `--replace` of a file's attributes would fail in a dataset with daily edits |

**Cost.** A removed file whose attributes were corrected needs `--allow-duplicates` if any edit came between its removal and its return. `--replace` does not.

**Test.** `test_removed_file_is_refused_after_an_edit_whatever_its_columns`.
