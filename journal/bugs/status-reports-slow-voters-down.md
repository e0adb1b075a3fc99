# `status` reported an outage of voters that were only slow

**Found by** the conformance test, once, on three busy cores: `status` exited with 1 directly after `dev up`.

**Cause.** The poll began at most 3 s after the client's start, even with every first connection pending, and gave the voters 1 s to answer. A payment waits 8 s for the same connections.
A simulation shows both limits in a healthy region. That run's output was not kept, so it may also have met a real refusal of replicas that had just started.

**Fix.** The poll waits for first connections by the rule of a payment. It waits for the answers, up to 20 s, while f + 1 voters still report that they accept writes.

**Cost.** If no voter of any region answers, `status` takes 8 s instead of 3 s.

**Test.** `StatusTest`.
