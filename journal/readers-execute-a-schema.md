# Readers execute a schema

## Problem

Release 0.4.0 inferred the layout of every file anew, from word lists of units, scores of separators and similarities of names. It still stored
wrong rows (K7, K97, K170, K173, K249), and refused empty spreadsheet rows (K218). Each repair added a special case.

## Decision

`SchemaProposal` derives a schema once, and `ColumnBinding` matches every table to it by name, in all formats. The first file is read a second
time with its own schema, so that the command and a worker see the same rows. Text is parsed with each separator, and all valid readings must agree.

## Method

The old readers were instrumented to record the text inputs of their tests: 777 distinct cases, now `text-cases.jsonl`. The first version of the new
readers, with integer columns allowed so that this refusal hid nothing, gave (measured):

| Old | New | Cases |
|---|---|--:|
| Refused | Refused | 295 |
| Rows | The same rows | 231 |
| Rows | Refused | 211 |
| Refused | Rows | 39 |
| Rows | Other rows: a constant partition value became an axis | 1 |

Most of the 39 were right, such as files with empty rows. Twelve were wrong: nine headers of numbers, such as `400,450` and `0,1,0,1`, which the
rule of three sorted integers misses, and three pairs of files whose real header is a title that is never compared. One further refusal, of a line
of integers above only fractions, removed eight of the nine.

## Wrong guesses and rejected options

- **Letting any refusal invalidate a reading.** `1,2` as two integers is refused for its integer columns, which would leave 1.2 as the only
  valid reading. Only a structural misfit eliminates a reading; ambiguities are raised after the separator is chosen.
- **Reporting the error of the most frequent separator.** In `1,5;2,5` that is the comma. Counting the characters of numeric cells failed too:
  `1,2,3` as one cell won, and the message was "no column x; its columns are x,y,z". Each cell now also counts its separator, and cells with several marks count nothing.
- **Seeking a fraction in the whole first file** needs no limit, but delays the most common refusal, an id column, by a full read. 10,000 rows decide.
- **Storing column numbers in the schema.** They cannot be told from pandas' names `0,1,2`, and do not fit a query file without the label column.
- **Parsing integer attributes with `Long.parseLong`** turns the identifier `007` into 7. Only canonical integers are accepted.
- **Matching `embedding` against the whole name** refused Parquet's nested `data.embedding`, which the test with random files found.

## The last seven misreadings

Six became refusals, each with an option that decides:

| Input | Rule | Cost |
|---|---|---|
| `name,450.5,451.0` above labelled rows | Text in any cell of the first line is ambiguous, not only in a coordinate | Every labelled file without a header needs `--header=false` |
| `# sensor A, sensor B` above `# checked twice`; `# sepal length sepal width` below `# Iris data` (two cases) | In space-separated text, a comment that fits with another separator, or a longer one below the header, is a second candidate | Three valid cases need `--vector-column` once |
| `--header=true` with a comment above numbers that show no sign of a header | The option can mean either line | `--vector-column` |
| `0,1` that recurs among integers | Refused unless `--vector-column` lists the columns | Two valid cases need that option |
| ` 15 2` with a label in column 1 | An empty label and alignment are two readings | One valid case needs `--separator` |

Refusing a labelled first line only if its numbers are sorted was rejected: at dimension 3 it refuses two of nine random files, so a nightly job would fail
on some nights, and an unsorted header would still be a row. The seventh case has the header `# time,a,b` in both files, and comments that give `a` and `b`
opposite meanings. It is read by its names, since titles are never compared.
