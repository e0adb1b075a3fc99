# The TypeScript client did not recover from an outage under load

An independent, model-run test of the clients found it. At 300 single transfers a second, an outage of 25 s left about 10,000 calls open. Nearly all later calls ended unknown, although the region was back.

**Cause.** Each call retried by itself. Each retry signed a request, confirmed the configuration and asked every voter for the ID. That saturated the event loop, so timers expired on healthy sessions, which failed all calls again.

**Fix.** `Sender` has one queue, one retry delay, and a window of 32 requests or 8,192 transfers. Waiting calls share a request, and an ID is in one open request at most. `LookupQueue` asks for 1,024 IDs at a time. A call's deadline is a timer of its own, which no attempt can delay.

Merging look-ups has a trap. A voter whose chain is behind the requested time signs no absence, which would make a new ID look held. IDs that need a late absence therefore have their own call.

**Cost.** A look-up waits 20 ms for others. A call that begins during a retry delay waits for its end, at most 1.5 s.

**Test.** `bank-client.test.ts`: "shares look-ups and requests among the calls that wait in an outage", and "has at most 32 requests open".
