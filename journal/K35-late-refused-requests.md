# K35: a refused request took effect later

Found by three independent model testers (clients, storage, zones).

**How it showed.** The first attempt of `dataset delete` waited in the socket of a paused node. The second got 404 or 409.
The user imported and built, the node resumed, and the dataset was deleted. Six other commands did likewise.

**Cause.** The catalog recorded a key only if its command succeeded. File removal, import abort and build cancellation had
no key, and the refusals of `node remove` and of an import without space never reached the log.

**Fix.** Every write of a client is wrapped in the new command `ApplyRequest`, with a request id and a digest of its
parameters. If it is rejected with a 4xx code, the same log entry records the refusal, and every later attempt gets it
again. A 503 is not recorded. Old entries have no wrapper, so they replay as before.

| Refusal | Recorded by |
|---|---|
| By a command, including a commit, an acknowledgement and a cancellation | The wrapper |
| By the leader: no space, or a node that still runs | The wrapper, which carries the refusal. It applies only while the key is unused, because a concurrent attempt may have succeeded |
| By the receiving node: an upload into an absent import, a failed `load` | `RefuseRequest`, before the reply |
| Of a generation's commit | An abort of its import |
| Of invalid parameters | Nothing: every node refuses them at any time |
| 401, when nodes have different tokens | Nothing. After an unanswered attempt, both clients report an unknown outcome instead |

**Options.** Recording refusals under the key alone is simpler, but the key of `dataset import` derives from its files,
and that of `build submit --idempotency-key` from the user: after `insufficient_space` or a 404 they would have stayed
refused for 7 days. Exempting these routes would have left the bug there. The clients therefore send a second header,
`Gngtree-Request-Id`, which is new for each call. Without it the key is the request id, except when it opens a resumable
import. A late attempt of that request can then open an empty import, which stores nothing and expires.

A node also drops a write whose connection is closed ([K14](K14-unacknowledged-import.md)). That alone is no fix, because
a node can be paused after the check.

**Cost.** A refusal takes a catalog record for 7 days, and an entry about 70 bytes more before compression. A program that
speaks HTTP itself needs a new key or request id to repeat a refused request. Catalog format 5.

**Tests.** `RepeatedRequestTest` (13 requests, and the lack of space), `NodeRemovalTest`, `RefusedRequestTest`,
`WriteRequestTest` and `test_write_requests.py`. The first two fail when the record is ignored.
