# K226: `init --add` and `init --replace` signed with a key of another authority

**Found** as an unverified lead, and confirmed by the test.

**How it showed.** With a `ca.key` from before a rotation, the commands succeeded, although no node can accept such a certificate.

**Cause.** Nothing compared `ca.key` with `ca.pem`.

**Fix.** `CertificateAuthority.open` verifies a signature of the key with the certificate before any file is written.

**Cost.** One signature per command.

**Test.** `ClusterInitializerTest.refusesToIssueCertificatesWithTheKeyOfAnEarlierAuthority`.
