# K32: replacing a node changed its zone

**Found in** the project's own records.

**How it showed.** The manual's command had no `@ZONE`, so the replacement's zone became its host.

**Cause.** `init --replace` applied the default of a new node.

**Fix.** Without `@ZONE` the node keeps its zone. A zone that was only the old host's name still follows the host. The manual shows the full address.

**Cost.** None.

**Test.** `ClusterInitializerTest.replacementKeepsAnExplicitZoneAndGetsHigherGeneration`.
