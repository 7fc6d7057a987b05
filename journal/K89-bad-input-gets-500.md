# K89: bad input got 500, and one case logged the S3 key id and a signature

**Found by** an independent model tester (stress).

**Symptom.** A region with a line end put the whole `Authorization` header into the reply and the worker's log. An unpaired surrogate, a NUL in a location and `;%zz` in a path got 500. A directory or an absent object got a retryable 503.

**Cause.** Each value reached a library that refuses it with an unchecked exception, or with a plain `IOException`. The JDK's HTTP client quotes the header that it refuses.

**Fix.**
- `S3Access` accepts only printable ASCII in the two values that enter a header, and quotes neither. Both clients already check their token in the same way.
- One deserializer refuses unpaired surrogates in every string and map key of a request.
- Permanent failures of a source have their own exception types, and become 400, 403 or 404. The JDK names a link loop and too long a name only in the system's message, so under a translated locale those two stay 503.
- The test also showed that an allowed directory itself, as a location, was looked up as a file inside itself.

**Cost.** None.

**Tests.** `SourceReaderTest`, and in `ApiRoutesTest` `namesTheCauseOfAnInvalidRequest` and `refusesAMalformedEscapeAfterASemicolon`.
