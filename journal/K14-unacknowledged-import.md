# K14: an unacknowledged import, and late attempts without a key

From the project's own records: [input formats](input-formats.md) and [simulation](simulation.md).

## A late attempt without a key: fixed as far as a node can tell

An attempt that its client had given up on could undo a later call. Both clients now send a key and a request id with every
write ([K35](K35-late-refused-requests.md)). For other programs, a node reads the socket before it starts a write, and
drops the write if the client has closed the connection. That covers a request that waited in a paused node.
`RequestContextTest` and `RepeatedRequestTest.writeOfADisconnectedClientIsDropped` show it. The cost is one read per write,
and a 503 for a client that half-closes its connection.

What remains has no fix in a node: if it is paused after that check, or the close is delayed in the network, the request
is the same bytes on an open connection as a new call. Its client has received no reply, so the outcome is unknown to it.
`RepeatedRequestTest.delayedWriteWithoutAKeyUndoesNoLaterOne` is expected to fail.

## The acknowledgement of an import: no fix is possible

`dataset import` commits, prints its result, and acknowledges. If it dies between the last two steps, the next identical
command appends nothing and says so, although the user may have meant a second copy.

Take two runs that are killed one instruction apart: just before the result reaches the user, and just after. The first
user repeats the command to finish it, and must get no new rows. The second repeats it to append again. The cluster, the
files and the arguments are the same in both cases, so the second command cannot do both.

| Considered | Why it fails |
|---|---|
| Acknowledge before printing | The same window, but the error is silently duplicated rows |
| A receipt file on the client | Writing it and printing are again two steps, and the repetition may run on another machine |
| Exit with 1 if the acknowledgement fails | It may have been applied, and the repetition then duplicates the rows |
| Never append the same files twice | The documented second append would become impossible |

The first was built and tried with real processes. A command whose standard output was a full pipe was killed after its commit of 2,000 rows, and repeated. The dataset then had 4,000 rows,
and 2,000 with the present order. The argument above covers the others and every further protocol: printing changes no state that a later command can read, so whichever
durable step follows or precedes it, a kill between the two leaves the same state as a kill on the other side of the printing. The present order errs on the side that is reported and that one more run corrects.
`ImportRecoveryIT.importAfterAReportedButUnacknowledgedOneAppendsAgain` is expected to fail. It leaves the same state as
the test of an interrupted command in `ImportIT`, and expects the opposite.
