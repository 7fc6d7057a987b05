# Files that release 0.3.0 imported rightly

An import stores the rows and labels that were written, or is refused with the true cause. The checks of 0.4.0 also refused files that 0.3.0 read rightly.
Such a refusal stays only if the file has a *twin*: an ordinary file of the same form that accepting it would silently misread.

## Method

A generator, written by a model, saved known rows and labels. The readers of both releases read each file in-process, as the only file of a new dataset, with the same options.

- 8,500 tool-written files: pandas, Polars, DuckDB, pyarrow, NumPy and h5py, as text, JSON Lines, Parquet, `.npy`, `.npz` and HDF5.
- 12,000 text layouts that imitate R, spreadsheets and instruments, with random titles, names, units, labels, blank rows, margins and separators.

The generator overrepresents difficult forms, so the counts say nothing about their frequency, and are not comparable with those of [K163](K163-metadata-and-units.md).
The fixes were developed on one seed and measured on another, which also guided those of [K217](K217-relaxed-text-checks.md).

| Rows and labels | Tool-written: before | After | Layouts: before | After |
|---|--:|--:|--:|--:|
| Right in 0.3.0 | 8,060 | 8,060 | 10,490 | 10,490 |
| Of those, refused in 0.4.0 | 316 | 287 | 1,051 | 908 |
| Of those, misread in 0.4.0 | 0 | 0 | 0 | 0 |
| Right only in 0.4.0 | 86 | 131 | 619 | 906 |
| Misread in 0.4.0; 0.3.0 misreads 7 and 152 | 4 | 2 | 28 | 10 |

Of 181 further variants of five files, in other encodings and notations, one is newly refused: the units `-,-,-`.

[K206](K206-refusals-without-twin.md) lists what is accepted again. The remaining misreads are listed with [K7](K7-ambiguous-text.md), and 0.3.0 has all of them.

## Second corpus

The first generator was not kept, so the other counts on this page precede the fixes of [K218](K218-valid-files-with-twins.md). Those were measured with another model-written generator, of text only:
12,000 layouts, 7,227 valid files of pandas, Polars, pyarrow and NumPy, and 1,273 twins with missing coordinates, which must be refused. The fixes were developed on another seed, except for that of `,-`.
The counts precede [K250](K250-relaxed-titles.md), which refuses padded titles and some metadata again.

| Rows and labels | Tool-written: before | After | Layouts: before | After |
|---|--:|--:|--:|--:|
| Right in 0.3.0 | 6,600 | 6,600 | 11,035 | 11,035 |
| Of those, refused in 0.4.0 | 0 | 9 | 1,184 | 954 |
| Of those, misread in 0.4.0 | 0 | 0 | 0 | 0 |
| Of those, with right rows but wrong or no names ([K97](K97-units-replace-header.md)) | 36 | 36 | 187 | 125 |
| Misread in 0.4.0; 0.3.0 misreads 16 and 71 | 16 | 7 | 68 | 13 |
| Twins accepted; 0.3.0 accepts 594 | 16 | 5 | | |

Of the 963 refusals, 410 are empty rows, 362 padded titles or dashes as units, 178 two possible headers, 10 a lone name beside an unnamed column, and 3 others.
No file became misread, and 0.3.0 has every remaining misread.

## What stays refused

The counts are those of the first corpus, by message. K218 lists the files of these forms that are now accepted. Release 0.3.0 was run on a twin of each row, and misread it with no error.

| Files | Valid file | Twin | Misread of the twin |
|--:|---|---|---|
| 328 | The units `-,-`; a lone unit between spaces; a padded title such as `Glass,,` above labelled rows without a header | `frame.diff().to_csv()`, with `na_rep="-"` or `header=False`; a right-aligned label such as `AU` without values | Row 0 is dropped, and all ids shift |
| 222 | An empty spreadsheet row `,,` in a file without a title or margin; an empty line below the header of one column | A row of nulls from pandas or Polars | It is dropped |
| 203 | Beside the list, a text column with at least one cell such as `0.5, 1.25, 2.5` or `[1, 2]` | Embeddings as text beside boxes, also among error messages | The boxes are stored |
| 187 | Two lines with one field per column: `Report,,,Page one` above `x,y,x,y`, `Glass,Oslo` above the names, or unknown units such as `NTU,PSU` below them | `width,height` above `Group,Control`; `left,,,right` above `x,y,x,y` | The wrong line names the axes, so a reordered file is stored swapped |
| 174 | A header of bounds, `<2,<63` | A first row `<0.01,<0.05` without a header | It is dropped |
| 40 | Repeated names that a line distinguishes which cannot be joined, such as `Size,,Mass,` above `v,v,v,v` | The merged cells `control,,treated,` above `OD,OD,OD,OD` | The names lose the order of the groups |
| 33 | HDF5 without `train`, with a second matrix in a group | `test` beside `data/train` | `test` is stored |
| 6 | Without a header, labels such as `pH 7.0`, or `gi\|8675` beside integers | `a\|12,3,4`, with two separators | An axis becomes part of the label |
| 2 | `1,1,0,0` below `x,y,x,y` | A second header level of numbers | It becomes a row |
| 1 | Empty fields between spaces | A missing coordinate before a numeric label | The label becomes a coordinate |

The corpus lacks the refusals that need several files or a directory, integer columns named like a key, and files that look truncated.
Their twins are in [K182](K182-unsplit-header.md), [K155](K155-name-notations.md), [K7](K7-ambiguous-text.md) and [K6](K6-truncated-text.md).
