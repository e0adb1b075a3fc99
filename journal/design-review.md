# Design review

**Question.** What would a new maintainer stumble over? The check was independent of the writing of the code. It followed one transfer from `BankClient` through the pool, agreement
and execution to its receipt, took the guides from the viewpoints of a new bank developer and a new operator, and ran scripts over the whole tree. It then covered the product code that the work on speed added from `007cdda` to `aec46db`. No change below alters the protocol.

## Found and fixed

| finding | change |
| --- | --- |
| The constructors of `Replica` and `Ordering` had about 100 lines each, and `Ordering` took 14 arguments. | `ReplicatedState` connects the chains, the ledger and the peer directory. `Ordering` takes 8 arguments, and has a method each for the pool, the agreement and the engine. |
| Every replica had all of `hadoop-common` on its class path, for a Reed-Solomon coder that is off by default. | The distribution holds only the coder: 62 KB instead of 4.9 MB. CI runs erasure-coded seeds from the tarball. |
| A `SigningContext` was `context` in 94 declarations and `signing` in 38, beside `CallContext` and Netty's contexts. | It is `signing` everywhere. |
| Unrelated classes shared the names `EventLog`, `IdTable`, `Instruction` and `Proposal`. | `SimulationLog`, `TransferIdMap`, `AgentInstruction`, `CommandProposal` |
| Figurative names: `EvidenceKeeper`, `judgeRoutes`, `neediest`, `impostor`, `stranger`, `rival`, `victims`, `leaver` and others. | Technical ones. |
| Seven decorators in the test kit each forwarded a whole interface by hand. | They extend the classes of `testkit.forwarding`. |
| The admission of a test bank was written four times; the chain time, and the funding of a sample network, twice each. | `EmbeddedNetwork.admitBank`, `ChainStore.getChainTimeMillis`, `Provisioner.provisionAllAccounts` |
| `TextFileFuzzTest` would have passed if every input, the valid one too, had been refused. | It first requires that the valid file parses. |
| The SDK's `withRequestLifetime` had no caller and no test. | `RefusalTest` covers it. |
| `VoteGate` reported a broken invariant as `IllegalStateException`. | It throws `InvariantViolation`, like the other state machines. |
| Two empty jqwik databases were tracked, one plug-in was configured twice, and `--help` had three layouts of examples. | Removed, and one layout. |
| docs/promises.md allowed a slow leader 8 batch intervals; the code has allowed 12 since `eac70bb`. docs/testing.md listed 25 of 28 mutations. | Corrected. |
| The guides did not say where `kestrel` comes from, or that the SDK needs `genesis.bin` from the operators. | Added. |
| The journal had over 50 entries and no index. | [README.md](README.md) |

## In the work on speed

| finding | change |
| --- | --- |
| The catch-up of a lagging replica had grown `ChainFollower` to 455 lines and two jobs. | `GapRepairer` fetches missing batches. The report of 100 simulator seeds was identical before and after. |
| Three classes unwrapped a `CompletionException` in the same way. | `Futures.joinUnwrapped` |
| The constructor of `ReplicaServer` had reached 73 lines. | 65 lines. |
| `RecordFile.appendAll` took a buffer that had to be empty. | It takes the expected size. |
| Two tests of the ID index no longer compiled. | They use the batched methods, with the same limits. |
| docs/storage.md had the old lowest rate of compaction, and docs/protocol.md described four roles in the check of a request in one paragraph. | Corrected, and a table. |

## Searches that found nothing

- **Long methods.** Apart from the two constructors, none had over 70 lines.
- **Dead code.** Every class and method has a caller, a few only in tests, and every tuning key is read. Each package states its job. Each switch that is off by default says what it gains and when to turn it on.
- **Tests without an assertion.** A script listed 21. Ten call a wait that fails on a timeout. Eight of the others were read: they assert or wait in a helper method, or run under the simulator's checkers.
- **Copies.** A search by shape gave 514 pairs of 6 lines or more, of which 8 were the same to the letter. Those of the 60 longest that were opened are option declarations, field assignments and record codecs.
  A search for 26 equal tokens found the copies above.

## Options that were dropped

- **Another Reed-Solomon library.** Backblaze's is the usual choice, but its authors do not publish it on Maven Central.
- **Making Hadoop an optional dependency.** Any peer can send a chunk, so a missing class would let remote input stop a replica.

## Left as it is

- `TwoPhaseEngine` has over 500 lines. Its parts share the current round, so a split would pass that state back and forth.
- `BatchPacer` now combines five corrections of the interval, each with constants from a few runs. It is the hardest code to predict.
- `ReplicaLink` holds both the open calls and several counters of silence, and the SDK repeats the replica's bounds on the push interval.
- `Tuning` repeats seven fields of `ReplicaSettings`. Holding a `ReplicaSettings` would need a copy method of the same length.
- `Principal` and `Failures` exist in both the SDK and the replica, for the two sides of one concept. `Topology` and `LeaderLocator` still name two things each, one of them in the test kit.
- Boolean fields start with `is` in the SDK and storage, and mostly do not in `core` and `consensus`.
- Two CSV libraries are in the distribution. Only `kestrel transfer` loads Commons CSV.
- The TypeScript client, the Python checker, the dashboard's script and the older parts of storage, exchange and sync were searched by script, and not read.
