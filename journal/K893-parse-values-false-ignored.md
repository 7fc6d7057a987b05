# K893: `--parse-values=false` was ignored for a held file

**Found by** an independent model tester of this release's import fixes.

**Symptom.** A file was imported with `--parse-values=true`, which stored the country `NA` as null. A repetition with `false` reported the file as held, and the null stayed.

**Cause.** `false` has the options digest of an absent option, because 0.5.0 stored the text. A command without options accepts any earlier reading.

**Fix.** A command with the option never counts as one without options, so it compares the rows unless the fingerprints are equal. An own digest for `false` would have parsed every file of 0.5.0 again in each such command.

**Cost.** Such a command parses the held files that were imported with other options, as it does with `true`.

**Test.** `RepeatedImportIT.repetitionThatKeepsTheTextOfParsedValuesIsRefused`.
