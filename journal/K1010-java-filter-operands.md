# K1010: a Java filter sent other values than an import stores

**Found by** an independent model tester (clients). No release had the bug.

**Symptom.** `addRows` stored the enum constant `LEFT_THUMB` as that text, and `Filter.createEqual` sent `left_thumb`. A deletion with `eq` deleted nothing, and one with `not_in` deleted the rows that it should have kept.

**Cause.** A filter passed only timestamps through [the one conversion](one-value-conversion.md). All other values went to the JSON mapper, which names enums in snake case for the API's own types, and has forms for `Date`, `byte[]` and beans.

**Fix.** Every value of a filter passes through `AttributeScalars`, and one that an import refuses is refused. Booleans, arrays of integers and nested filters keep their JSON form.

**The first fix was wrong.** It made the filter send `LEFT_THUMB`, on the assumption that 0.5.0 had stored that. But 0.5.0 gave imports and filters to the same mapper, and it was the import that had changed since.
A second independent model tester showed that an unchanged program then deleted all its rows of 0.5.0 with `not_in`. It found the same for `LocalDateTime` and `OffsetDateTime`, whose texts [K894](K894-midnight-in-a-filter.md) had changed.

An enum then had the text of 0.5.0 everywhere, until it was [refused too](K1091-enum-text.md). No text is right for those timestamps: the old one differs from that of files, and the new one from the stored rows. So the client refuses them, except for a date column of an import.

**Test.** `FilterOperandTest`.
