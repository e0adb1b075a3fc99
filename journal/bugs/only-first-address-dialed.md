# A replica dialed only the first address of a peer's name

**Found by** an independent, model-run reading of the code, and then shown in a test on real sockets.

**Symptom.** A peer stayed unreachable if its name had several addresses and the first did not lead to it, as with an outdated record or an address family without a route.

**Cause.** Each dial resolved the name again, but took only the first result.

**Fix.** A dial takes the first address that has not failed, or else the one that failed longest ago. A failed handshake counts too, since another replica may have the address. The check of a joiner's addresses dials in the same way.
A replica still listens on one address of its name, which its peers now find.

`kestrel bootstrap` had the same fault, and now dials a target's addresses in turn. The SDK's gRPC went on to the next address only after a refusal or 30 s, and the SDK starts again after 8 s.
Beside an unanswered dial of a host name, a second one gives each address 1.5 s. The first fix did so in every dial, and an independent test showed that it cut off a bank with a round trip of 1.6 s. Node.js tries all addresses by itself.

**Cost.** After an outage of a peer, a dial may try an address that drops packets, and lose 3 s. The SDK needs [3.5 s](first-address-blocks-commands.md) to pass a first address that drops packets.

**Tests.** `ConnectorTest.reachesAPeerAtTheSecondAddressOfItsName`, `TcpForwarderTest.reachesATargetAtTheSecondAddressOfItsName` and `GrpcConnectionTest.reachesTheThirdAddressOfANameWhoseFirstTwoDropPackets`.
