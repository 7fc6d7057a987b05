# K218: valid text is refused for the form of a misread file

**Found by** an independent model tester (readers), and a model's [comparison with 0.3.0](import-compatibility.md). **Partly fixed.**

**Symptom.** Files that release 0.3.0 read rightly were refused, and above two headerless columns `Site:,Oslo` named the axes.

**Cause.** Each has the form of a *twin*, a file that accepting it would misread.

**Fix.** `TitleLines` and `SkippedLineCheck` accept a file on evidence that its twin lacks.

| Accepted | Evidence | Twin, which is not misread |
|---|---|---|
| `Operator,Smith` above `x,y` or `Na,K`; `# site,Oslo,spring` above `N,P,K` | A known key with a capitalized value, above symbols or above lower-case words with fractions in the key's column | `width,height` above `CH1,CH2`; `Site,Depth` above `NTU,PSU` or `mm,kg` |
| `Site:,Oslo` above two headerless columns, which names no axes | A known key with a colon | The header `Time:,Value` |
| Empty rows below `# exported,,` | Only a spreadsheet pads a comment with two separators | Nulls below `# Oslo, Norway,` |

**What remains.** These have no such evidence. Each error names its remedy.

| Refused | Twin with the same bytes | Remedy |
|---|---|---|
| `x;y / ; / 1;2` | Polars' `write_csv(separator=";")` with a row of nulls, whose omission shifts the ids | Delete the lines or, with several columns, add a title line |
| The units `-,-` | `frame.diff().to_csv(na_rep="-", index=False)` | Delete the line |
| `Glass,,` above labelled rows | The sample `Glass` without values | Delete the line |
| `Report,,,Page one` above `x,y,x,y`; `Size,,Mass,` above `v,v,v,v` | Merged cells, whose order can change between files | `--header=false` |
| `Glass,Oslo` above the names | A header above unknown units | `--vector-column` |
| Left-aligned headerless integers, `425   ,460` | Decimal commas without a leading zero, between spaces | `--decimal-comma=false` |
| An indented header above rows that end in a space | An unnamed index and an empty last column | Remove the spaces |
| A row of at least eight integers that equals the header, as a ranking can | Concatenated files ([K234](K234-repeated-numeric-header.md)) | Rename the columns |

An independent model tester (readers) found the last three, which have expected-failure tests too.

**Failed attempts.** A known key with fractions below it took the header `site,depth` above `mm,kg` or `NTU,PSU` for metadata in 22 generated files.
[K217](K217-relaxed-text-checks.md) lists earlier exemptions that misread their twins, and [K250](K250-relaxed-titles.md) one for padded titles.

**Tests.** `OrdinaryTextTest`, in which `skipsEmptyRowBelowTheHeader`, `skipsPaddedTitleWithoutAHeader` and `skipsPageHeadingAboveRepeatedNames` are expected to fail.
