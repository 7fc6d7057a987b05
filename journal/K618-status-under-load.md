# K618: `cluster status` called running nodes unresponsive

Found by a CI run at a load average of 350 ([CI duration](ci-duration.md)).

**Cause.** One request had 3 s. That included the command's own class loading and first TLS handshake, and every delay of the machine.

**Fix.** The command waits for up to 30 s while the node's process uses processor time, and for 3 s once it uses none. A paused node is thus reported as early as before.

| Option | Verdict |
|---|---|
| Exclude the handshake from the 3 s | A paused node stalls in the handshake too, so that needs a timeout of its own |
| A longer timeout | Each poll of `cluster start` would wait that long for a paused node |
| **Processor time** | Chosen. The nodes are on the same machine, and an idle one still sends heartbeats |

**Cost.** A node that runs but never replies delays the command by 30 s.

**Test.** `LoopbackClusterTest`, with a reply after 4 s. The load of 350 was not repeated, and the demo's 180 s are unchanged.
