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

## The resulting rules

### Columns

The first import proposes the dataset's schema from its first table, and prints it. Later files are read by that schema and need no column options.

| Option | Meaning |
|---|---|
| `--vector-column A[,B...]` | The columns, JSON fields, HDF5 dataset or `.npz` array whose values, in this order, form the vector |
| `--label-column A` | The column with each row's label, of at most 1,024 bytes |
| `--attribute-column A[:TYPE]` | An attribute of type `string`, `integer` or `date` (`2020-01-31`); by default the type of its first 10,000 values. An empty cell is null |
| `--ignore-column A[,B...]` | Columns to omit from the default vector, or a label or attributes of the schema that these files lack |
| `--column-map NAME=COLUMN` | Reads the files' `COLUMN` as the schema's `NAME` |
| `--allow-integer-columns` | The default vector includes columns without a fraction |

- **Default vector.** It is the only list column, if that stands alone or is named `vector` or `embedding`. Without lists, it is all remaining
  columns, if each has a fraction in its first 10,000 rows. Anything else needs an option. Empty margins are dropped, and so is an unnamed
  first column that counts from 0 or precedes several names. Metadata with fractions becomes an axis, so check the printed schema.
- **Names** match in any order, ignoring letter case and surrounding spaces. Extra columns are omitted with a message; a missing or repeated
  one is refused. A nested Parquet field is named by its path, such as `examiner.id`. Partition directories such as `day=2027-01-01` are columns too.
- **Matrices and text without a header** are read by position. Such text has the columns 1, 2 and so on; the schema does not store the numbers
  given to `--vector-column` and `--ignore-column`. The files of one command must all supply the same label and attributes.
- **A dataset without names** accepts the default list, and other named columns once `--vector-column` lists them. That option also lets one
  list stand for the schema's several columns, or the reverse.

### Delimited text

Text is UTF-8, or has a byte order mark. The first 128 lines determine the layout, and a file with two readings is refused until an option decides.

| Aspect | Rule | Option |
|---|---|---|
| Dialect | Comma, semicolon, tab, bar or spaces, with either decimal mark. All valid readings must give the same rows, which those of `0,25` do not | `--separator`, `--decimal-comma` |
| Header | The first line with the names of the schema or the options; otherwise the only full-width line above the first full-width line with a number. A leading `#` is ignored, and all lines above are skipped. In space-separated text, another comment is a second candidate if it has one name per column with another separator, or is longer and follows the header | `--vector-column` |
| No header | A first line of numbers is a row. It is ambiguous if text precedes it, other than `#` comments in a dataset's first file; if it is partly text, as a label makes it; if it counts from 0; if it has only integers above only fractions; or if its 3 or more integers, or 8 or more numbers, are strictly sorted and the next row is not | `--header` |
| Units | One line without numbers below the header is skipped on request | `--units-row` |
| Quotes | `"` encloses fields, also with line breaks. A quoted field whose lines resemble rows is ambiguous | `--quotes` |
| Numbers | `1.5`, `1,5`, `1.5E+03`, or a list such as `[1.5, 2]` or `[1.5 2]`. Commas only like that of `1,234` are ambiguous | `--decimal-comma` |

Lines of empty cells and `# ` comments are skipped and counted. Every other line is stored, or refuses the import with its line and column.
So do thousands separators, two separators as in `label<TAB>1.5 2.5`, a repeated header, and a last row labelled `Total`, `Sum`, `Average` or `Mean`.
Whitespace around a field is removed. Join a header of several lines into one.

### Query vectors

With `--k K`, the `--file` of `query`, `scan`, `local query` and `local scan` is a local vector file, and each row is a
kNN query. For HDF5 the default dataset is `test`. The file is read by the dataset's schema, like a later import; on a cluster, named columns therefore need a leader.
The columns of `--query-column` are used as listed, without one. `--query-separator`, `--query-header`, `--query-decimal-comma`, `--query-quotes`,
`--query-units-row` and `--query-normalize` correspond to the options without `query-`. A line of empty cells before the last query is refused.
The checks of rounding, of integer columns and of the HDF5 `distance` do not apply.
