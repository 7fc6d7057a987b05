# K131: forwarded pieces of manifests stayed on the heap

**Found by** an independent model tester (storage). **Fixed.**

**Symptom.** A node that forwarded the manifests of old versions without loading them kept all their bytes, outside its memory budget.

**Cause.** `ManifestCache` dropped a piece only when the node loaded that manifest itself, or when its version was retired.

**Fix.** `ForwardedPieces` keeps a piece for 5 s, within a quarter of the `transfers` pool, where it is counted.

**Cost.** A child that asks later makes its parent fetch the piece again.

**Tests.** `ManifestForwardingTest` and `ForwardedPiecesTest`.
