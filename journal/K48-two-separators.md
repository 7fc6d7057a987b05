# K48: the first coordinate became part of the label

**Found by** an independent model tester (formats).

**Symptom.** Lines of a label, a tab and 64 numbers separated by spaces gave dimension 63 and labels such as `print-0<TAB>0.47`.

**Cause.** The separator that yields the most numbers wins, and nothing looked at the remaining text field.

**Fix.** `SeparatorCheck` refuses a file if, in every sampled row, the field before the vector ends with another separator and a number, or the field after
it starts so. Labels such as `sample 12` are ordinary, so unless the other separator is a tab or the file's is a space, the number must resemble the
adjacent coordinate: at least half as many decimals, or an integer after anything but a space. A header that names the column confirms the separator, as do quotes and a number that counts up.

The first version lacked the last two exceptions. A comparison with release 0.3.0 on 3,000 files of pandas in random layouts showed that it refused 42
headerless ones with labels such as `"sample 1"`. Seven remain refused: unquoted labels such as `0.5 mg`, and `gi|0` in files of one or two rows.

**Rejected.** Reading a field of several numbers as a list: `1,5` and `1 234` are single numbers in other files.

**Cost.** A headerless file whose labels all end like a coordinate needs a header. `a 12,3,4` remains the label `a 12` with two integers, which is its
usual meaning.

**Tests.** `TextRowsTest.refusesTextWithTheCause` and `readsOrdinaryText`.
