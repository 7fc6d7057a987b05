# K255: the query form searched for the digits in any text

**Found by** an independent model review.

**Symptom.** At dimension 2, `0,05` was searched as [0, 5] and `1,000` as [1, 0]. `1'234.5`, a tab and `2` gave three values, and
`sqrt(4), exp(1), log(10)` gave [4, 1, 10].

**Cause.** The parser deleted what it did not understand: every call name, bracket and quote. It then refused a list of known accidents.
K11, K58 and K138 each added to that list.

**Options.**

| Option | Result |
|---|---|
| Four more refusals | Not built. The next unknown character would again become a separator |
| JSON only | Refuses a spreadsheet row and everything that NumPy prints: 12 of the 13 accepted texts in the test |
| Choose the reading that has the dataset's dimension | Rejected: `0,05` has the right length at dimension 2, which is this bug |
| A grammar that every character must match | Chosen |

**Fix.** A vector is an optional wrapper around a list, and each field must be a number from its first character to its last. A field with a leading zero
after a comma or a space is what splitting leaves of one number, so it is refused.

**Limit.** `1,5` and `100,200` at dimension 2 are two values. Refusing them would refuse the most common way to type a short vector.
`QueryFormIT.refusesOneNumberWithADecimalComma` is expected to fail.

**Wrong guess.** The first grammar allowed one separator per list. That refused `[0.5, -0.25 0;1e-1]`, which has one reading, and which `MonitoringIT` types.
One separator is now required only where a comma or a space may lie inside a number, so `1,2, 3` is refused and `1;2 3` is not.

**Test.** `QueryFormIT.refusesAFormThatIsNotListed`.
