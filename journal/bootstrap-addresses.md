# Addresses that outlive the replicas

## Problem

At twenty changes an hour, every address of the genesis is gone within a day, and so are the seeds in a profile. A client whose home alone had been replaced also failed: it refused as soon as
another region answered, one tick before it asked that region for the proofs. The tests missed this because the simulator gave each new client the current replicas as seeds.

## Where the addresses go

| option | result |
| --- | --- |
| In the genesis or the ledger | The first changes the network ID. The second cannot be read without a replica. |
| An unhashed table in `genesis.toml` | Release 0.1.0 rejects unknown keys, and `genesis.bin` has no room for it. |
| In each profile | `seed_addresses` already allows it, but new replicas and SDK programs read no profile. |
| `bootstrap.txt` beside the genesis | Chosen. Profiles, replicas and SDK programs that pass the genesis path need no change. |

## Who answers there

A DNS name or load balancer works, but somebody must update it twenty times an hour, and a sandbox has neither. `kestrel bootstrap` follows the verified membership and forwards TCP. It needs no trust,
since TLS ends at the replica and only proofs are taken from it. It may pick a liar, so the SDK reconnects while a seed yields nothing. A member never dials it, because the connection would replace a direct link that
carries votes. For the same reason the proxy ends a connection after 30 s.

## When a client gives up

It holds transfers while proofs are arriving, or while f + 1 voters of another region report a newer epoch. A pending connection or one seed's claim holds them only in the 3.8 s after a start, a suspension or the last proof.
Waiting for pending seeds although a live region had already reported no newer epoch broke the 4 s deadline for a hung region, so that report ends the search.
