# What the TypeScript client trusted

**Receipts.** `verifyReceipt` checked the signatures on a checkpoint's `message`, and the Merkle proof against its `root` and `size`. Nothing tied the two
together, so a caller that took the object from another party accepted any entry. The tests changed every byte of the *encoded* receipt, and the decoder
always fills both halves from the same bytes. They never built the object by hand, which is the only way that the package's exports allow.
Looking for siblings found a second forgery: with `firstPosition = -1`, the first entry lay outside the tree and was never hashed.

Dropping the decoded fields would have removed the fault by construction, but programs read `checkpoint.epoch`. The verifier decodes `message` again and compares.

**Time.** The expiry came from the replica that got the request, which could so obtain a signature that stayed valid after an absence was certified.
The (f + 1)-th highest time of *any* f + 1 voters bounds it from above only: one liar among them could make every request expire at once. Over a quorum
it is bounded on both sides, and the client already needed a quorum to confirm the configuration. The tests had only correct replicas.

**Outcomes.** "Refused" meant that this *call* had sent nothing, so the prescribed retry of an unknown ID could be refused and then settle. The client now remembers
IDs across calls. It must also remember the saved ones, or their retry during an outage is refused. To bound that, IDs beyond the newest 100,000 move to a
Bloom filter of 4 MiB. By calculation 21% of refusals read "unknown" after ten million transfers of one process, which errs on the safe side.

**Half-open connections.** gRPC's keepalive would notice a dead TCP connection, but not a replica whose API thread answers pings while its replica thread hangs.
The periodic state covers both, and costs no traffic.

**One connection per session.** grpc-js reports a peer's certificate only if a trusted root signed it (`transport.ts`, 1.14). The client therefore connected twice: once
to fetch the certificate, and once to trust it. Behind a load balancer the two reach different replicas. Node's own HTTP/2 takes any socket, and gRPC's framing is five bytes.
