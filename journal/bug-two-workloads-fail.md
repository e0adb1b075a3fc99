# Two fault workloads failed a run (open)

**Found by** one run of each of the 26 files of `workloads/faults/`, on 8 dedicated cores of a busy machine. These two ran on commit `60855cd7`.

| workload | symptom |
| --- | --- |
| `split-network.toml` | `kestrel bench` reported a stall of 23.7 s in a region that was reachable only through another, and then throttled. `bin/check-run` requires no receipts in either state, and passed. |
| `hot-accounts.toml` | An event could not kill a region's leader, since no voter reported one 3 s after all four had restarted. |

**Cause.** Not traced. There was no control run on an idle machine.

**Fix and tests.** None.
