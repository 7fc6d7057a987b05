# K183: a first row of unknown words or censored values was skipped as units

**Found by** an independent model tester (imports), and a review of [K160](K160-formatted-first-row.md). **Fixed where the line differs from units.**

**Symptom.** `S1,failed,failed` or `S1,<5,<1` below the header was dropped with status 0, so later ids shifted. Conversely, no option made the header `<0.002,<0.063` acceptable.

**Cause.** Any unknown text in a coordinate counted as a unit. The pattern of censored values had only `<0.01`, and applied to the header too.

**Fix.** `SkippedLineCheck` refuses a line without a known unit if its label, or another field outside the vector, differs from that of a sampled row only in digits.
Any number after `<` or `>` or before `*`, `<DL` and `nd` are censored values. They are names if an option or the dataset confirms the header.

**Cost.** A header of nothing but bounds, such as `<2,<63`, needs `--header=true` in a dataset's first file, since it equals a censored first row of a headerless one.

**What remains.** `x,y / offline,offline / 1.5,2.5` and `x,y / furlong,furlong / 1.5,2.5` differ only in the meaning of a word, and release 0.3.0 reads the second rightly. No list of words
covers either kind, and a label that occurs once can be `unit` or `Oslo`. This is listed with [K7](K7-ambiguous-text.md).

**Tests.** In `WriterFormsTest`: `refusesTextWithTheCause`, `refusesFirstRowOfCensoredValues` and `optionsConfirmAHeaderOfBounds`. `refusesFirstRowOfUnknownWords` is expected to fail.
