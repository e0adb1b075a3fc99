# Incomplete requests without the token exhaust a gateway's heap

**Found by** a model-run test that opened 19,800 connections to a gateway.

**Symptom.** With a heap of 256 MiB, the gateway ran out of memory when each connection sent 7.5 KB of an unfinished header.

**Cause.** It admitted 8,192 connections with any heap. The JDK's server keeps 21 KB for an idle one, and a thread and the header for one that is being read.

**Fix.** It admits one connection per 256 KiB of heap. With 128 KiB, requests with a long path and 100 headers still filled 70% of it.

**Cost.** The full 8,192 connections need a heap of 2 GiB, which is the default on a machine of 8 GiB.

**Tests.** `GatewayTest.incompleteRequestsWithoutTheTokenFitASmallHeap`.
