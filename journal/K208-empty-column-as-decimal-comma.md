# K208: the comma of an empty column was taken for a decimal mark

**Found by** an independent model tester, and a model's [comparison with 0.3.0](import-compatibility.md). **Fixed.**

**Symptom.** `,17` below `,x` was stored as 0.17, with status 0. `0.5,` and `01,02,` were refused for their decimal commas. `0,675` below the title `Spectra, raw` became two integers.

**Cause.** `,17` and `0.5,` match the pattern of a number, so the comma tied with an absent separator. The check for a single column ignored trailing empty fields, and took any comma above the rows for a separator.

**Fix.** A comma that ends a line, or starts one that is no fraction, breaks the tie. The check counts the written fields of the rows, and the comma of a sentence confirms nothing.
An empty last coordinate is refused with the name of its column.

**Cost.** Below `x, y`, integers without a space, all like `0,5`, need `--decimal-comma=false`.

**Test.** `OrdinaryTextTest`.
