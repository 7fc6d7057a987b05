# K119: titles and comments far above the rows were taken for the header

**Found by** an independent model tester (formats). Regressions of the fixes of [K97](K97-units-replace-header.md) and [K47](K47-rows-without-coordinates.md), in no release.

**Cause.** Any earlier line with one field per column could be the header, and any empty line in a single column a null.

| File | Symptom | Now |
|---|---|---|
| `,,Draft` above the header | Two axes were dropped as a row index | Read. A distant header may leave a numeric column unnamed only if the line above the rows does too |
| Two titles above `400,410,420`, with `--header=true` | The numbers became row 0 | Refused, if the numbers are sorted and unlike the rows |
| `# Smith, Jones` above another comment, then `# Jones, Smith` | The axes were permuted | Refused until `--header` decides |
| `# scan, Oslo, Monday`, then `Tuesday` | Refused | Read by position |
| `# Name of dataset` above another comment | Refused as an identifier | Read. A distant line with a word such as `of` is no header |
| Lines that end with CR CR LF | Refused as nulls | Read. Python's `csv`, which writes them, writes a null as `""` |

**Cost.** The two refused files have the form of a header above a note, which release 0.3.0 misread, so neither reading is safe. The tester's script
expects them to be read, and still reports these two cases.

**Tests.** In `TextRowsTest`: `readsOrdinaryText`, `refusesTitleThatCanBeTheHeaderInsteadOfNumbers`, `commentThatChangesBetweenFilesIsNoHeader` and
`commentThatCanBeASentenceReordersAxesOnlyOnRequest`.
