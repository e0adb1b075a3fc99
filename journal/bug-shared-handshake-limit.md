# Hosts without a key share the handshake limit with banks (open)

**Found by** a model-run [review of the protocol code](review.md).

**Symptom.** While one process opened connections as fast as it could, a bank's new session took 1.9 to 3.0 s instead of 0.04 s, in three tries. A read in an open session took 0.03 s at most.

**Cause.** The client port accepts at most 2,000 connections a second, in the order of the kernel's backlog. A bank is known only after its handshake.

**Fix.** Not tried. A limit per source address would also throttle the banks behind one proxy, and a firewall can apply it before the backlog.

**Tests.** `ConnectionLimiterTest`, expected to fail.
