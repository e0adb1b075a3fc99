# Callers that left early used up the connections of a gateway or a metrics port

**Found by** an independent, model-run test of the clients on real processes.

**Symptom.** After 2,048 callers had left before their response, a gateway reset every new connection for 112 s. After 256, a healthy replica's `/livez` was unreachable for 59 s.

**Cause.** The end of a response was written when the exchange closed. The JDK's server ignores an error there, and counts the connection until its response timeout.

**Fix.** The handler flushes the response, so that the error reaches the server, which releases the connection.
A further independent test found the same leak for a truncated request body on the metrics port, so the handler reads that too.

**Cost.** None.

**Test.** `PageServerTest.releasesTheConnectionsOfCallersThatLeaveBeforeTheResponse`. The gateway and the dashboard use the same method.
