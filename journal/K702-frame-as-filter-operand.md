# K702: a data frame in a Python filter stood for its header

**Found by** two independent model testers (clients, and a laboratory's workflow).

**Symptom.** `delete_rows({"person": {"not_in": frame}})` with a one-column pandas frame deleted every row. With `in`, it matched nothing.

**Cause.** `_encode_node` iterated over any `Iterable`. A pandas frame yields its column names, which are valid values of a string attribute.

**Fix.** An operand with more than one axis, or with `columns`, raises `TypeError`. All methods share that function. Two more iterables yield other values than
the caller means, and made `not_in` match every row in the test:

- An open file yields lines with their line breaks. It is refused.
- An iterator that a dry run has consumed yields nothing in the real deletion. An iterator without values is refused; an empty list is not.

**Rejected.** Taking the only column of a frame: a frame with the keys in its index would then be misread. Refusing every iterator would break
programs that pass a generator once.

**Cost.** A generator that is legitimately empty must become a list.

**Test.** `test_operand_that_does_not_iterate_over_its_values_is_refused`; its five cases fail without the fix.
