# Idle connections exhausted a gateway's heap

**Found by** an independent, model-run test of the gateway and the verifiers.

**How it showed.** About 300 keep-alive connections had each read one feed page of 4,096 entries. The gateway ran out of memory.

**Cause.** The JDK's HTTP server keeps, per connection, a buffer of twice the longest write, and the gateway wrote each body at once. Responses that a caller had not read counted toward no limit either.

**Fix.** `ResponseWriter` writes 4 KiB at a time. New calls get 429 while 32 MiB of responses are unread; a call that has started is never refused, since it may have moved money.

**Cost.** More system calls for a large response. Not measured.

**Test.** `GatewayTest.idleConnectionsRetainNoResponse`, `ResponseWriterTest`.
The gateway [now uses Jetty](../gateway-http-server.md), with which the first test also passes without the slices. The second fails without the limit on unread responses.
