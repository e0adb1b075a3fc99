# No waiting call blocks another at the gateway

Model-run tests on real processes showed three ways in which one waiting party stopped the others. The figures are from two busy cores.

## A paused log reader

The SDK and gRPC log on the SDK's only event loop, and the JDK's handler writes synchronously. One unresolved name filled the pipe with stack traces, and payments got no response.

`BackgroundLogHandler` uses the replicas' queue and format, and writes a repeated message once a minute. Every command selects it through a system property, so one that never logs loads nothing.
The replicas' own handler did not fit: it has one rate limit for all loggers, and drops the stack trace of a failed call. A program that embeds the SDK still chooses its own handler.

## Callers that disconnect

Jetty does not read a connection while its request is handled. With 200 callers that gave up after 1 s during an outage, 15 of 25 probes of `/readyz` found the connection limit reached.

`DisconnectWatch` reads one byte every 250 ms from each call that has waited 500 ms. At the end of the input it closes the connection. A socket has no peek, so a byte of a pipelined request is lost, and that response closes the connection.
A half-closed connection looks like a closed one.

| call | after the disconnection | why |
| --- | --- | --- |
| a read | Its thread is interrupted, which cancels the SDK's future. | Locks and semaphores then need no code of their own. |
| a submission | It runs to its outcome. Beyond half the connection limit of such calls, new submissions get 429. | It may be signed already, and an interrupt would close the file channels that all calls share. |
| a self-contained receipt; the feed's own read | It finishes. | Their limits bound memory, and a repeated call continues the feed's catch-up. |

Some reads of the SDK return a dependent future, such as `getEntry`. Cancelling one frees the gateway's units, but the SDK's call runs until its answer or its timeout.

## Long polls

Each poll held the feed's fair lock for 100 ms, so with 10 of them 2,000 retained entries took 22 s. 128 polls also took all units of open reads.

Retained entries now need only the window's monitor. Calls that need the same read share it while it is queued; a started read is not shared, since its empty result could predate the call.
Polls beyond the end of an idle feed share that read too, instead of reopening the feed. The check of the key is shared, and runs outside the lock. Feed calls have their own limit.
Consumers that are far apart still reopen the one feed in turn.

Both limits are one call per MiB of heap. The resulting rate of reads has not been measured.

**Tests.** `WaitingCallTest`, `BackgroundLogHandlerTest`, `HttpServerTest`.
