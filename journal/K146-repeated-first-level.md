# K146: `--label-column` reduced a header to its first level

**Found by** an independent model tester (connectors). **Fixed.**

**Symptom.** `specimen,w,w,h` above `,mean,std,max` named the axes `w,w,h`, so a later file with `std` before `mean` was stored swapped.

**Cause.** `HeaderLevels` left a line of distinct names to be the header, but the label's name then selected the other line. A level whose last field is empty was not joined either.

**Fix.** One line suffices only if it has the columns that the options name, and a level may be short. For any other form, coordinates of the same name
are refused if a line below the header, or one above it with an empty first field, distinguishes them.

**Failed attempt.** That refusal at first hid a row without values below the levels. The levels may now end above such a row.

**Cost and limits.** A refused file needs one header line. Repeated names that no line distinguishes are read by position. A dataset that has already recorded `w,w,h` checks only the order of
the first level, because it does not know the second. [K154](K154-header-variants.md) added further forms.

**Test.** `HeaderLevelsTest`.
