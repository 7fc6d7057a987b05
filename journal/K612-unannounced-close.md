# K612: a request failed on a reused connection that the node had closed without notice

**Found by** the [final check of 0.5.0](final-check-0.5.0.md): two queries got a broken pipe, each shortly after that node had refused a token.

**Wrong guess.** The refusal does not close the connection. On real processes with TLS, 58,000 requests on three connections, 38,600 of them with a revoked token and
many with a delayed body, lost none. The recorder's connections were not logged, so the two original failures cannot be attributed. The idle timeout of 60 s looks the same to a client.

**Cause.** A survey of response paths found three that do close a connection without `Connection: close`. Jetty closes one that has unread input when the request ends, and by then the headers are sent.

| Path | Seen on |
|---|---|
| A successful response to a request whose ignored body arrives late | 0.5.0 with `GET /v1/tokens` and `GET /v1/node`. Since [K760](K760-late-body.md) only the routes without admission, where `openapi.json` was also cut short |
| Jetty's refusal of a malformed request | 0.6.0 before the fix |
| The refusal of a body above the 64 MiB that a node discards | 0.6.0 before the fix |

**Fix.** Each response that precedes the end of its request discards the rest of the body, as errors already did, or announces the close. `Connection: close` on every refusal
was rejected, since each retry under overload would need a TLS handshake.

**Limit.** A chunked body has no length, so the close after 64 MiB of a refused one is not announced.

**Test.** `ConnectionReuseTest`. Four of its five cases fail without the fix, one with a broken pipe.
