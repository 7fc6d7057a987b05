# K117: a title replaced a header that resembles units

**Found by** an independent model tester (formats). A regression of the fix of [K97](K97-units-replace-header.md), in no release.

**Symptom.** Above `Ca/Fe,Sr/Zr,Ti/Fe`, the comment `# Glass fragments, XRF, Oslo` became the header. A later file with another column order was
then read by position, with exit status 0.

**Cause.** Any name with `/` or `%` counted as a unit, and units were discarded before comments and sentences.

**Fix.** A unit must consist of unit symbols. Sentences are discarded first. If a comment precedes what resembles units, the two preferences
disagree, and the file is refused until `--vector-column` names the columns.

**Cost.** `# x,y` above `mm,kg` is refused, because it has the form of `# Paint,Oslo` above `A,B`. So is a header above distinct units of which most are unknown.
A header with spaces after its commas, above distinct units without them, counts as a sentence, as in release 0.3.0.

**Tests.** In `TextRowsTest`: `titleDoesNotReplaceNamesThatResembleUnits` and `refusesTextWithTheCause`.
