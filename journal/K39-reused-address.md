# K39: a worker at a dead one's address counted as two replicas

**Found by** an independent model tester (zones).

**How it showed.** A new worker took the address of a dead one that was not removed. For the 5 s in which a new leader counts every
member as alive, about 4 in 10 acknowledged chunks were on two disks.

**Cause.** A call by name went to the member's address, and the receiver never learned which name was meant.

**Fix.** `Rpc.callNode` and `Rpc.startCall` append the destination to the method name, as in `blob.fetch@worker-0`. Any other node
replies with an error that the caller treats as unreachable. That covers every call through `Peers`, and the leader's heartbeat poll.
The calls that remain by address do not depend on who answers: the leader search, gossip, and upload buffers with random ids.

A check in the handshake was not built. Connections are shared by address, so it would need the name of each call as well. A field in
the payload would copy bulk messages.

**Cost.** The name's bytes in each request.

**Test.** `ReusedAddressTest`.
