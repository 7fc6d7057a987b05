# K1091: the text of a Java enum merged constants, and differed from files

**Found by** an independent model tester (clients). Release 0.5.0 has the bug.

**Symptom.** `V1_12` and `V11_2` were stored as one text, so a deletion of one deleted both. A filter with `LEFT_THUMB` sent `left_thumb`, and `not_in` thus deleted the rows of a file that had `LEFT_THUMB`.

**Cause.** The client passed enums to the JSON mapper, which names the API's own constants in snake case. [K1010](K1010-java-filter-operands.md) had kept that text for the stored rows.

**Fix.** The conversion refuses an enum constant, like the timestamps for which no text is right either. The message names `name()`, and the text that 0.5.0 has stored.

**Cost.** A program that passes enums fails until it chooses one of the two. Two earlier fixes chose for it, and each deleted wrong rows for the other half of the users.

**Test.** `FilterOperandTest.valueThatAnImportRefusesIsRefused`, which failed without the fix.
