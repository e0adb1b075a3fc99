# The cost of cold code

**Problem.** With many replicas on few cores, most of a replica's CPU time is outside the protocol's logic, and no function stands out.

## What the profiles show

`perf` ran on real processes, 35 to 65 s after their start, on a host that other builds and tests saturated. A random read in 4 MiB took 180 ns there, so the last-level cache was of no use.

- A replica compiles about 7,800 methods with C1 and 1,300 with C2 in its first minute. The compilers take 18 to 27% of its CPU time in that window.
- Code that runs once per message is still C1's, and has left the processor's caches before its next call. Allocating Netty's buffers cost as much as the kernel's whole TCP send: 1.9% against 2.0%.

So a message costs what its code's size costs, once to compile and once per call to fetch. The changes below shorten paths, or remove wake-ups.
