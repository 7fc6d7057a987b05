# K182: a header without one name per column did not protect the axes

**Found by** a model's review of the header rules. **Fixed while the dataset has names, or its first file is at hand.**

**Symptom.** After `# sepal length sepal width`, a file with `# sepal width sepal length` was stored swapped, with status 0. So was `# y,x` above values
between spaces, which `numpy.savetxt` writes if only its `header` has commas.

**Cause.** Such a line is taken for a title, and files without names are read by position.

**Fix.** `TitleOrderCheck` refuses a file if a line above its rows has the same words, in another order, as such a line or the column names of another file of the command,
of the dataset's first file, or of the dataset. Beside an uncommented header, only lines with one name per column are compared. No accepted file is read differently.

**Rejected.** Splitting the line at other separators, or into equal groups of words. Titles would become names, so that `# scan in Oslo` and `# scan in Bergen` are refused.

**Cost.** An import of files with a title and no header reads the start of the dataset's first file. `# Oslo to Bergen` after `# Bergen to Oslo` needs `--header=false`.

**What remains.** The words are recorded as [aliases](K97-units-replace-header.md), but not by earlier releases. For their datasets, as in
[K124](K124-unrecorded-names.md), nothing holds the order once the first file is gone, and queries are compared only with recorded names. With `--header=true`, the first row below such a line is
taken for a header of numbers, as `400 500` must be below a title. These are listed with [K7](K7-ambiguous-text.md).

**Tests.** `TitleOrderTest` and `RepeatedImportIT.headerWithoutOneNamePerColumnIsComparedWithThatOfTheFirstFile`.
`headerOptionKeepsTheFirstRow` is expected to fail.

## Metadata comments with swapped values

**Found by** an independent model tester (connectors). **Fixed for Boolean parameters.** A regression of this fix, in no release.

**Symptom.** The files of a parameter sweep, with `# smooth=True, clip=False` and `# smooth=False, clip=True`, were refused.

**Cause.** The values counted as words of a header.

**Fix.** `TitleOrderCheck` ignores a parameter whose value is `true`, `false`, `yes`, `no`, `on` or `off`.

**Rejected.** Ignoring every line with `=` would store `# col1=y, col2=x` swapped. Ignoring titles beside a commented header would do so where that header is a line of units.

**Failed attempt.** Ignoring titles beside a commented header like `# x y` or `# height,width`. A model's review and an independent model tester (readers) showed that it stored
`# CH1=height, CH2=width` above `# CH1 CH2`, and `# height,width` above `# operator,Smith`, swapped. It was undone.

**What remains.** `# Subject A, condition B` above a commented header, or above none, needs `--vector-column` if another file swaps its words. It has the form of `# sensor A, sensor B` above `# checked twice`.
The same holds for a title with one field per column above any other header of words: `# Oslo Bergen` above `lat lon` has the form of `# turbidity salinity` above `NTU PSU`.

**Tests.** `TitleOrderTest`, in which the tests named `acceptsSwappedWordsAbove...` are expected to fail.

## Three gaps

**Found by** an independent model tester (clients). **Fixed.** Each stored a later file swapped, with status 0.

| Trigger | Cause | Fix |
|---|---|---|
| The command has a label column or an ignored one that the first file lacks | The first file was read with the command's options, and counted as gone | It is also read without them |
| `# 1=NO, 2=NO2` | Nitric oxide counted as a Boolean value | Only `no` and `No` do |
| With `--skip-imported`, the first file is a matrix or is gone | Only the first file's titles were compared | So are those of the oldest skipped CSV file |

**What remains.** A first file that can be read only with its own column options counts as gone, since they are not recorded.

**Tests.** `TitleOrderTest` and `TitleOrderIT`, in which `comparesFirstFileThatNeedsAnOption` is expected to fail.
