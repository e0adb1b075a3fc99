# Upgrading by one restart

**Problem.** Peer messages change in 0.4.0. A rolling upgrade needs both forms of each, and 0.3.0 had already collected code for its predecessor: undated readiness proofs, and reserved epochs that stood for new requests.

**Options.** Offer two protocol versions and keep both paths, or offer one and restart all replicas together. We chose one version. Its number is in the TLS handshake's protocol names, so replicas of different releases never exchange a message.

A released replica already logs `no common protocol version`. A new one logs `protocol mismatch`, and lists the peers in its status. It lists only members that it has dialed and authenticated, so a stranger cannot grow the list.
`kestrel status` shows the list in the reporter's own row, so a liar cannot mark a correct voter as faulty.

**Check.** Two regions of four real processes of 0.3.0 took 100 transfers/s from 0.3.0's SDK. We upgraded one replica, then all but one, then the last, and activated rules 4.
The network paid in both mixed states, no process exited, and 10,220 calls showed no violation. The restart stopped receipts for 15.7 s, on 4 cores that another network and a test shared.

With those cores to itself it took 13.1 s, of which about 4 s were the old replicas' attempts to hand over their roles. With `SIGKILL` it took 9.1 s. Each is one run, with seven JVMs starting together, and neither had a violation.

**The release's procedure.** Three regions of four replicas of 0.3.0 shared 12 quiet cores, and took 15,000 transfers/s from 0.3.0's SDK, with retries and reads.
We created the AOT cache, ran `ledger index`, restarted all replicas at once, and activated rules 4. The ledger had about 350,000 entries then.

| signal | longest time without a receipt, by region |
| --- | --- |
| `SIGKILL`, the upgrade | 6.1, 6.1, 6.0 s |
| the same, at commit `6b6c0b8f` | 7.8, 7.7, 7.7 s |
| `SIGTERM`, a further restart of 0.4.0 | 6.7, 6.8, 10.4 s |

The 1.7 million calls of both runs had no violation. In the first, the JVMs took 3 to 4.4 s to serve, and electing leaders 1.5 s more. After `SIGTERM`, one region lost its quorum at once while other replicas waited 4 s for a successor, so the procedure names `SIGKILL`.
