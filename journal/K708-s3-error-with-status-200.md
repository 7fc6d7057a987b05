# K708: an S3 error document with status 200 counted as a success

**Found by** an independent model tester (access), with a mock server.

**Symptom.** With exit status 0, an import stored 30 of 70 rows, and an export lacked a part or its manifest.

**Cause.** `S3Client` accepted every status below 300. S3 can report a failure after it has sent the status line. A listing without `IsTruncated` then looked like a last, empty page.

**Fix.** A reply whose root element is `Error` is a transient failure, whatever the request, unless it has status 206 and so holds an object's bytes. A listing needs the root `ListBucketResult`
and an `IsTruncated` of `true` or `false`, which also refuses a proxy's login page. The code `RequestTimeout` is retried, although its status is 400.

Listing the directory again after an export was not added. It would check only names, and needs nothing that the checked replies do not already show.

**Cost.** A server that omits `IsTruncated` is refused. The mock of `FileSelectionTest` was one, and now sends it.

**Tests.** `S3ClientTest.repeatsARequestWithATransientErrorDocument` and `otherDocumentIsNoEmptyListing`. All four cases fail without the fix.
