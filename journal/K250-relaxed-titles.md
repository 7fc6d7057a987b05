# K250: accepted titles and metadata dropped a row or replaced the header

**Found by** an independent model tester (readers). **Fixed.**

| Symptom, with status 0 | Cause | Fix |
|---|---|---|
| A first row `spectra/blank.spc,,`, or `Blank,,` above a blank row, was dropped without a message, as 0.3.0 does | [K218](K218-valid-files-with-twins.md) took it for a padded title | That exemption is undone |
| `260,280` below `Operator,Smith` and `Material,Glass` became row 0; above `Na,K`, `Material,Glass` named the axes | K218 discarded the first line, so the second was the only candidate | Words confirm a capitalized key only if they are in lower case, and metadata is discarded only if one line remains |
| `260,280` below `Operator,Smith` alone became row 0, as in 0.3.0 | Only a key with a colon counted as a title | So does a known key above fractions |
| `Sample:,Glass` above `Energy,Counts` named the axes, so a reordered query got wrong neighbours, and above `,Counts` the index became an axis; in no release | The header resembled units | A known key with a colon is discarded before units are |

**Cost.** A padded title above labelled rows without a header is refused, and so is `Operator,Smith` above `Width,Height`.
Of 10,964 generated layouts that 0.3.0 reads rightly, 116 more are refused; of 6,598 such files of tools, none.

**Tests.** `OrdinaryTextTest.refusesAmbiguousFile` and `readsValuesAndNames`.
