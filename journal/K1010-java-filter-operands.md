# K1010: a Java filter sent other values than an import stores

**Found by** an independent model tester (clients). The bug is in 0.5.0 too.

**Symptom.** `addRows` stored the enum constant `LEFT_THUMB` as that text, and `Filter.createEqual` sent `left_thumb`. A deletion with `eq` deleted nothing, and one with `not_in` deleted the rows that it should have kept.

**Cause.** A filter passed only timestamps through [the one conversion](one-value-conversion.md). All other values went to the JSON mapper, which names enums in snake case for the API's own types, and has forms for `Date`, `byte[]` and beans.

**Fix.** Every value of a filter passes through `AttributeScalars`, and one that an import refuses is refused. Booleans, arrays of integers and nested filters keep their JSON form.

**Test.** `FilterOperandTest`.
