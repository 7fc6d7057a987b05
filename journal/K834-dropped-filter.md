# K834: a repeated `filter` field, or an empty `--filter`, dropped the filter

**Found by** an independent model tester (clients).

**Symptom.** A deletion with two `filter` fields applied only the second. `query --filter "$UNSET"` searched all rows, and `"dry_run": ""` deleted.

**Cause.** Jackson's check of repeated names covered trees, but not records. It read `""` as null, and parsed blank text as a missing node, which a request omits.

**Fix.**

- The API's parser refuses every repeated name, an empty string for a value that is no string, and any string for a Boolean, since `"null"` also became null.
- `Filter.fromJson` refuses blank text and `null`, which `jq` prints for a missing key.
- The command refuses a text argument with U+FFFD, unless it names an existing file. The JVM puts that character for undecodable bytes, and `--set` stored it.

**Cost.** `"dry_run": "true"`, which the OpenAPI document never allowed, is refused. Numbers in strings stay accepted.

**Failure.** The first version kept the server from starting: `RouteInspector` passed `""` for each optional parameter. It now passes null.

**Tests.** `ApiRoutesTest.namesTheCauseOfAnInvalidRequest`, `DeletionIT.blankFilterIsRefused` and `ArgumentsTest`.
