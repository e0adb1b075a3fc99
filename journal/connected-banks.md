# Connected banks

**Problem.** 10,000 connected banks must not slow ordering, and no run had tested it: the runner's banks shared connections. An SDK connection has a TLS session with
every voter of its region, so a voter has as many sessions as its region has banks. `traffic.connection_per_bank` now gives each bank its own.

All runs have one region of 4 replicas on 8 virtual AMD EPYC cores, at 2,000 transfers/s and 1.1 to 1.2 per signature, and restart a follower.
With 4,000 banks the first run failed: the median was 169 ms instead of 26, the replica threads were 70% busy, and 12% of the run's transfers were refused.

| cause | change |
| --- | --- |
| A replica accepted 4,096 sessions. | 20,000, or fewer if they would use up the open files that the storage needs. |
| Each session got a state every 250 ms, all in one loop: 16,000 frames a second. | The interval grows with the sessions to 2.5 s, each state announces it, and the pushes leave in slices. |
| Handshakes, encryption and system calls ran on the replica thread. | Connections beyond the first 16 run on a thread of their own, behind a bounded queue. |
| Each SDK polled every region's configuration proofs every 5 s. | The state lists the epochs, and the SDK fetches only when it is behind. The polls had also authenticated idle sessions, which the SDK now does itself. |
| A new configuration proof went to all sessions at once. | It precedes each session's next frame. |
| With 4,096 connections in the kernel's backlog, one could be accepted after its client's timeout of 8 s. | A backlog of 512, and the handshaking thread paces the accepts. |
| An idle SDK returned to a restarted voter, which was busy with handshakes. | It changes its preference when the connection ends. |

They were not measured one by one, except the last: the highest p99 of a second after the restart was 736 ms without it, and 793 to 880 ms with it. So it gained nothing that this run shows.
[sizing-runs.md](sizing-runs.md#connected-banks) has the results.

**Trade-offs.** A longer interval delays the SDK's notice of a hung voter. Its resend after 750 ms still bounds a transfer, and a hung region is refused within 5 s instead of 3, which sets the limit of 2.5 s.
Putting every client on the second thread would be simpler, but would add two hand-offs to each transfer of a network with few connections. That was not measured.

**Wrong guesses.**

- *Banks connect slowly because handshakes are expensive.* Only 65 connected per second, with every thread mostly idle. The new code skipped a state for a stream that was not writable, and gRPC reports a new stream so. Each session
  therefore waited one interval for its first state. With that fixed, the set-up took 29 s instead of 73 s.
- *The spike at a restart is the replicas'.* It is mostly the runner's, whose 4,800 SDKs dial again in one process on the same cores. With the 10,000 banks on another machine, the median p99 of a second changed by −2 to +11 ms.
- *Receipts wait behind a tick's pushes.* Spreading them over 200 ms instead of 64 gave a p99 of 63 and 60 ms, against 85 and 49 ms before. That is within the noise.

**What remains.**

- With 10,000 sessions per voter, p99 is about 60 ms instead of 33 ms. How much of that is the second thread, and how much the virtual network's CPU on the same machine, was not separated.
- The last two runs had a stall of 344 and 386 ms, where the two before had at most 94 ms. The replicas' CPU has matching spikes. The likely cause is the full collection of `HeapLimiter`, which came between them and must trace every
  session. With 3,750 sessions a replica has 1.8 million live objects, and a forced full collection paused it for 280 ms on busy cores, which supports that cause.
- A restarted voter takes about 500 sessions a second, with cold code. Its second thread is then 80% busy.
- The machines allowed a process 20,000 open files. So the workload has 4,800 banks, and 10,000 sessions per voter needed three further processes, which only read.
