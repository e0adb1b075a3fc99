# 10,000 banks with a connection each

The main job had only run on shared connections, which had hidden a collapse. With a connection each, its banks need about 100,000 sockets, and a process may have 20,000 files.

## Dividing the banks

| option | why not, or what it costs |
| --- | --- |
| only a list of client hosts | One machine could not run the main job. |
| `bench` starts several `bench-host` processes, as it does for packet links | It needs a guess of the set-up's duration, and always waits 70 s after the traffic. |
| all banks in child processes | Every small run would start a further JVM, and hold its tables twice. |
| **each host divides its banks among as many processes as its limit needs** | The first share stays in the runner. A child plans the same traffic from the seed, and returns only outcomes. |

Hosts and processes take the banks in rotation, so that each has busy and idle ones. The count leaves no room for every bank's connection to a second region, which an outage causes: that would double the processes of every run.
The report says so if a process ran out of files.

## The payee

The payer's process used to answer a reservation as soon as it had the receipt, on a connection of its own for each remote payee. That needs further sockets, and skips the step that a real payee takes.
A payee now answers from its feed, and the payer sees the commit in its own. So every bank reads its feed if a workload has reservations or returns, and such runs have more load than in 0.5.0.

An answer can start in one process because of a receipt in another. The run therefore ends only after a round over all processes in which no call is open, every feed has reached every receipt, and no receipt is new.

## The load generator's own limit

The lateness of submissions shows little. With 6,000 banks and four replicas on 4 cores, they were issued 22 ms late at p99, while the SDK's threads ran a task 3,113 ms late, and the median transfer took 5 s.
So the runner now probes those threads. Their share of running time would have misled too: it was 26%, beside 75% of waiting for a core.

We expected the checkpoints' signatures to limit the banks, and planned to share verified ones within a process. In a profile of 2,000 banks at 600 transfers/s, they were 7% of the samples, and the timers of idle connections a third. Nothing is shared.
The concurrent collector took another 0.3 core per process.

`bin/profile-run` found the replicas by their command lines, and so worked on one machine only. The runner now reads `/proc` itself. Commit `2cd58094` has the script, which also listed the replicas' own causes of the slowest seconds; those remain in their logs.
