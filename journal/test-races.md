# Races in the tests on real processes

**Problem.** `JoinProcessTest` passed on a loaded 32-core machine and failed on an idle one, and on 2 cores. It waited until the joiner's
disk held the whole ledger, and then read the log once. A worker stores the last range, and the replica thread logs the end of the backfill
only when that worker has returned. The test now waits for the line. The event could also be logged early and twice, with too few bytes,
which would have weakened the test's bound; it now waits for the last outcome.

Every other test with processes, threads, sockets or wall time was then read for such assumptions.

| test | assumption | fix |
| --- | --- | --- |
| `GuideTest` | A page's servers are gone once they have been sent SIGTERM, so their directory can be deleted. | The script waits for them. |
| `OperatorCommandsTest`, `BackupCommandTest` | A command on a new connection sees the previous one. A receipt shows only that f + 1 voters have executed it, and another voter may supply a stale sequence number. | The operator's profile has a state file. |
| `OperatorCommandsTest` | All four voters answer the first `status`. | `--wait` |
| `ApiEndpointTest` | An evicted connection has closed when another's answers arrive. | It waits for the count. |
| the dashboard's test | An ephemeral port stays free for the seconds until a replica starts. | Fixed ports on a loopback address of its own. |
| the gateway's guide | A gateway that has just started has its connections within 2.5 s. | `curl --retry`, as a bank would. |

Only the last was seen to fail, at a load average of over 100 on 4 cores.

**What remains.** A single `kestrel transfer submit` is refused if its region certifies nothing for 2 s, or if its own first connections take
8 s ([3 s before](cli-start.md#a-refusal-for-a-slow-start)). The other guides and the CLI's tests do not retry, so they fail on a machine that starves a process for that long.
`BenchCommandTest` needs a receipt in the 11 s before it kills every replica, and once had none on 2 cores under that load.

**Two cores.** On an unshared virtual machine of 2 cores, all of `bin/test` passed on 007cdda in 35 minutes, with the models, the checker, the TypeScript client and the
dashboard. `bin/kestrel demo` took 114 s there, its build included. The Maven repository and npm's cache were filled beforehand. On 4599947 all passed in 33 minutes, except two
simulator tests of the exchange that failed on any machine and have since been fixed. No later commit was run there in full.

## Version 0.3.0

A model-run review read the new tests that use threads, sockets, processes or wall time, and ran them at a load average of about 130 on 32 cores.

| test | assumption | seen to fail | fix |
| --- | --- | --- | --- |
| `ApiEndpointTest`, eviction | One principal holds the most. But an arriving call is metered three times, so both held 52 MB. | 11 of 25 runs | 3b1ff661 keeps their sizes apart. |
| `bank-client.test.ts` | The state file answers within 1 s. Otherwise `refused` becomes `unknown`. | In most runs with random pauses of up to 2 s; in none of 18 afterwards | Tests extend that timeout, except the one for a hung sync. |
| `conformance.test.ts` | A directory is no larger than the state file. | 1 of 1 | [The client was wrong](bugs/directory-taken-for-truncation.md). |
| `conformance.test.ts` | A new JVM connects within 15 s. | 1 of 3, on 4 cores beside other networks | It repeats only that refusal, up to three times, and not where it tests paying at once. |
| `conformance.test.ts` | A saved transfer takes under 7 s; the test failed on its null `detail`. | 1 of 1, on 2 cores | It accepts null. |
| `conformance.test.ts` | The SDK starts a read within 1 s. | 1 of 1, on 2 cores | [The command was wrong](bugs/read-timeout-hides-cause.md). |
| `conformance.test.ts` | A region certifies a batch every 2 s, and a new JVM reaches three voters within 2.5 s. | on shared cores | None. Repeating slow stale reads, and refusals after a logged stall, was undone by a model-run review: every read that misses its quorum is slow, and a bug can cause the stall. |
| both conformance files | No concurrent Java test takes a stopped replica's port. | no | They hold the locks of `PortReservations`. |
| every test with `dev up` | Its ports stay free while the replicas start. | no | [The command was wrong](bugs/concurrent-sandboxes-share-a-port.md). |
| `TcpForwarderTest` | The test answers within 750 ms. | no | It answers the attempt that has no timeout. |
| `ThreadPriorityTest` | A started thread already has its native name. | no | It waits for the names. |
| `GatewayTest` | A new gateway connects before its first submission is refused. | no | It waits for `/readyz`. |

The server's changed socket tests passed 21 runs, and the main ones 4 more with pauses of up to 1.5 s. Those of the operator's commands, the gateway and backups passed 3 runs on 4 shared cores.
The expected failures use virtual time or a simulated ledger.

**What remains.** The conformance scenarios also fail if a region certifies nothing for 2 s.

### Repetition in one JVM

A later model-run review repeated the socket tests in one JVM, 19 to 111 times each, on 4 shared cores. Two failed with no injected delay.

| test | assumption | seen to fail | fix |
| --- | --- | --- | --- |
| `NettyNetworkTest`, slow receiver | The size of the send queues is current. It is that of the last tick, which may include the fast receiver's message. | 3 of 72 runs; none of 200 afterwards | It waits for the next tick. |
| `ApiEndpointTest`, blocked replica thread | The listener accepts once the previous session is open. A timer of 2 ms on the replica thread resumes it, and a fast test blocked that thread first. | 3 of 41 runs, and 1 of 1 with a timer of 200 ms; none of 78 and none of 3 afterwards | It first opens one connection on the API thread. |

The CLI's tests of operators, banks, the gateway and backups passed 2 or 3 runs with random delays of up to 30 ms in threads and 150 ms in syncs. The unseeded properties passed with 100 times their tries.

**What remains.** `conformance.test.ts` failed its one run with such delays, on 4 overloaded cores: no quorum confirmed the read of a feed in time, so it was stale.

## Version 0.4.0: the conformance test

`assertSaved` repeated a refusal if the client's start had taken over 7 s, so the result depended on the wall clock. It now repeats nothing, and runs one payment at a time, so five clients no longer start at once.
The paused command could finish before its signal on a busy machine, and the test then checked nothing. It now runs until the pause precedes the outcome.
One run of the whole file on 2 cores, beside builds, passed in about 15 minutes. A machine that stalls one client for over 7 s still fails it, since the SDK then refuses.

The payments are concurrent again. Each start of an SDK client used to compile its driver from source, beside the other clients' handshakes; the driver is now compiled once per sandbox. That saving was not measured by itself, and the SDK's start timeout is unchanged.
In one run on 3 cores, beside other networks and builds, the first 13 scenarios passed, including nine concurrent payments after every voter was replaced.
The 14th, which makes no payment, failed: `status` exited with 1 directly after `dev up`. The last two need its third region, and failed too. There was no control run, so the cause is unknown.
