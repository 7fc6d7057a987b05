# K80: an S3 listing without a continuation token was requested for ever

**Found by** an independent model tester (limits).

**Symptom.** With a server that ignores `list-type=2` and a prefix of over 1,000 objects, the command requested the first page until it was killed.

**Cause.** `S3Client` sent the empty text of the missing element as the next token.

**Fix.** A truncated page without a new token fails the listing, with a message that names ListObjectsV2. Version 1's `marker` is not supported.

**Cost.** None.

**Test.** `S3ClientTest.listingThatDoesNotAdvanceFails`.
