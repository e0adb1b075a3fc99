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
