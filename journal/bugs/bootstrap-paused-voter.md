# One hung voter made a bootstrap address fail for some clients

**Found by** an independent, model-run test of membership changes on real processes.

**Symptom.** With all voters of the genesis replaced and one current voter paused, 7 of 20 new clients were refused with `unreachable`.

**Cause.** The kernel accepts connections for a paused process, so `kestrel bootstrap` forwarded to it. The SDK gave that handshake 8 s, and its search for voters only 3.8 s.

**Fix.** The forwarder keeps the client's TLS hello, and repeats it to another voter if no byte returns in 750 ms. That also serves joining replicas and older clients.
For addresses behind another proxy, the SDK opens a further connection every 800 ms while all are pending, up to 4. Closing the pending one instead would never finish a slow handshake.

**Cost.** If every voter takes over 750 ms to answer, the forwarder spends that long on each before it waits for the first.

**Tests.** `TcpForwarderTest.repeatsTheFirstBytesToAnotherTargetIfOneAcceptsAndStaysSilent`, `HomeSearchTest.connectsAgainToABootstrapAddressThatLedToAHungVoter`.
