# K218: valid text is refused for the form of a misread file

**Found by** an independent model tester (readers), and a model's [comparison with 0.3.0](import-compatibility.md). **Open.**

**Symptom.** Release 0.3.0 read these rightly, and they are refused: `;;` below the header; a padded title above labelled rows without a header, even with `--header=false`;
`Operator,Smith` above `x,y`; `# site,Oslo,spring` above `N,P,K`; `Report,,,Page one` above `x,y,x,y`. Empty rows, padded titles, the units `-,-` and repeated names need an edit of the file.

**Cause.** Each has the form of a file that accepting it would misread. The comparison lists these twins.

**Failed attempts.** Exempting page headings, indented units, bounds beside an unnamed index, and empty rows below a padded comment. Each misread its twin: [K217](K217-relaxed-text-checks.md).
Options that declare such lines were not built.

**Also open.** Above two headerless columns, `Site:,Oslo` names the axes, so a later file with `Site:,Bergen` is refused. No fix was tried.

**Tests.** In `OrdinaryTextTest`, `readsHeaderBelowUnmarkedMetadata`, `skipsEmptyRowBelowTheHeader` and `skipsPageHeadingAboveRepeatedNames` are expected to fail.
