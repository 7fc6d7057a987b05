# K184: a header that starts with `# of items` counted as a comment

**Found by** a model's review of the header rules. **Fixed** for `# of`.

**Symptom.** A title, metadata or a translation beside that header named the axes, so a later file with another column order was read by position. No option could select the column as it is written.

**Cause.** `# ` starts a comment, and any other line with one field per column is preferred to one.

**Fix.** A delimited line that starts with `# of `, has no number and is no sentence competes like any other header. The name is still `of items`, as existing datasets have recorded it,
and options accept both spellings.

**What remains.** `Glass,Oslo / # items,x` has the form of `x,y / # exported,checked`, a header above a comment. Likewise, `width,height`, a blank line and the heading `Group,Control`,
which an independent model tester (imports) found, have the form of `Operator,Smith`, a blank line and `x,y`. In each pair only the meaning of the words differs, and a refusal would hit the more common file.
Both are listed with [K97](K97-units-replace-header.md).

**Cost.** A comment of that form competes with a real header, so such a file can be refused.

**Tests.** In `WriterFormsTest`: `readsValuesAndNames`, `refusesTextWithTheCause` and `optionSelectsANameWithItsNumberSign`.
`findsNameThatStartsWithACommentMarkBelowATitle` and `findsHeaderAboveAHeading` are expected to fail.
