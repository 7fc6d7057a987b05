# K58: the query form searched other values than those pasted

**Found by** an independent model tester (dashboard).

**Symptom.** `1,234` beside `5,678` was read with decimal commas. Two rows of a spreadsheet became one vector, an empty cell vanished, and `(0.50)` was positive.
After going back in the browser, the type said Radius while the form showed `k` and sent a hidden radius.

**Cause.** The parser treated all white space alike and dropped every parenthesis. A browser restores a form without a change event.

**Fix.** Text without brackets must be one row or one column without an empty cell. Commas that may all separate thousands, a column whose lines may be pairs of integers, and
a single number in parentheses are refused with their two readings. The fields follow the type at `pageshow`.

**Cost.** A short column such as `0,5` above `1,25` is now refused, since it equals two rows of integers.

**Tests.** `QueryFormIT`: `refusesAVectorThatItCouldMisread`, `explainsADecimalCommaInOneDimension` and `showsTheFieldsOfTheTypeThatTheBrowserRestores`.
