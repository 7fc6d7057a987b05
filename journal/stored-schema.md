# A stored schema

## Problem

Up to release 0.4.0 the catalog recorded every distinct list of column names, and refused only a permutation of one. Any other names were
read by position. The command then tried to find out whether that was right: it kept the words of titles as aliases, and reopened the dataset's
first source file, if it still existed, to learn names that had not been recorded. Each tester found another way to store swapped
columns with exit status 0 (K124, K230, K249), or to have a valid file refused (K231, K252). None of these checks covered `load`.

## Options

| Option | Result |
|---|---|
| More inference in the command | Tried for two releases. `cli.ingest` grew from 857 to 2,831 lines, and concurrent first imports needed a conditional commit with up to 128 attempts (K202) |
| A command that declares the schema before the first import | Every existing script would break, and most first files state their columns unambiguously |
| The import must equal the stored schema | Refuses a matrix, generated rows, and every dataset of an earlier release, none of which has a label column |
| **The first commit stores the schema, and later ones may only fill in what is missing** | Chosen |

`DatasetSchema.mergeWith` is the whole rule. Either side may omit the vector names or the label column, stated names must agree, and attributes are only
appended. The catalog applies it when an import opens, to fail early, and again at the commit, which decides. Two concurrent first imports
therefore need no protocol: the second is refused, and its repetition binds to the stored names.

The request and the dataset's status carry the schema as flat fields. A nested object would have duplicated `dimension`, `column_names` and
`normalized`, which programs already send.

## Loads

A program may open an import without names and then `load` tables. The node that receives the request may be a coordinator, which cannot read
the files. One worker therefore proposes the schema from the first table, and `DeclareImportSchema` records it in the open import before any chunk is
stored. Letting each task read the first file's header, as before, recorded nothing, so the next load could swap the columns.

A `row_count` was verified by the task that stores a file's last chunk. That missed a count of 0, and a repeated load whose lower count ends at a
stored chunk. Both have a count that is a multiple of the chunk size, so exactly those files get a task that only counts.
That was not enough: the node that plans the tasks reads its own catalog replica, which can lag behind the first load. It then planned the stored chunk as
missing, the worker skipped it, and nobody counted. A worker that finds a file's last chunk stored now compares the chunks and counts the rows itself.

A first import may state a label or attributes without naming the vector. Treating that as a schema without names refused every table, so the
load passes those columns to the proposal as options.

## Datasets of earlier releases

| Stored | Schema |
|---|---|
| Names | The first recorded list |
| Repeated or blank names, such as the units `mm,mm` that 0.3.0 recorded | No names, since no file could match them |
| No names: 0.1.0, matrices, and any single list column | No names. A list column is accepted as it is, and scalar columns once `--vector-column` orders them |

Nothing is rewritten at the upgrade: `Dataset.getSchema` derives the schema until the next commit stores one. A first plan was to replay old log
entries under the new rule. That is wrong, because a log also holds the commands that were refused, and the new rule refuses commits that were
accepted, which would drop their rows. `LegacyImportRules` keeps the old decisions, in about 130 lines and without their messages.
