# K1090: a timestamp bound selected the wrong rows of its own second

**Found by** an independent model tester (clients). Release 0.5.0 stores the same texts.

**Symptom.** A string attribute held typed timestamps. A deletion with `lt` and a full second also deleted the rows up to one second after it, and `gte` missed them.

**Cause.** The stored text is that of Java's `Instant`, with 0, 3, 6 or 9 digits of a fraction. A comment claimed that it sorts by time, but `Z` sorts after the point and all digits, so `00Z` follows `00.250Z`.
The date that stands for a midnight without a zone also preceded that midnight's own text.

**Fix.** The filter parser turns a bound of that form into two conditions: one on its text without the `Z`, and one on the at most 11 texts that it then misorders. Every interface gets that, at feature level 1 too, once the receiving node is upgraded.

| Option | Why not |
|---|---|
| Always store nine digits | The rows of 0.5.0 would differ from new ones, and from the operands of `eq` |
| Rewrite the bound in the clients | Two implementations, and none for the command or HTTP |
| Refuse such bounds | No other text selects those rows |

**Cost.** A second pass over the column. For such a bound, strings of its own second no longer compare by code point.

**Test.** `TimestampBoundTest` compares all four operators with the order of 32 instants, in three spellings. Its four cases failed without the fix.
