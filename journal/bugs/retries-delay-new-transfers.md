# Retries of old IDs delayed a connection's new transfers

**Found by** [a model-run test under overload](cpu-shortage-collapse.md#retries-of-old-ids). A simulation with proofs of 8 s shows it: new transfers took 535 ms instead of 290 ms.

**Cause.** A request held the SDK's window until its last retry was proved, and that time counted as the cluster's latency. The window shrank, and the linger grew as for a backlog.

**Fix.** A request leaves the window, and gives its sample of the latency, once it or a later request of its bank has the receipt of a new entry. It has then passed the queues that the window protects.
At most 32,768 transfers wait outside the window in this way, a quarter of the receipts that a voter queues for a session.

**Limits.** Beyond that number, retries hold the window as before. A bank's own queue is in order, so a new transfer waits behind retries that are not sent yet. The real run was not repeated.

**Test.** `SlowRetryTest`.
