# JVM start

**Problem.** A local network starts 12 JVMs on 2 cores, or 38 on 32, and each took about 4 CPU-seconds to serve. Class loading
was spread over Netty, gRPC, Jackson and picocli, with no single hot spot.

`kestrel server` on an empty data directory until its `server_started` line; four alternating runs on a 32-core machine with a
load average near 55, so CPU time is the more reliable column.

| variant | CPU s | wall s | resident MB |
| --- | --- | --- | --- |
| plain jars | 3.90, 3.86, 4.00, 4.63 | 1.87, 1.86, 2.43, 6.11 | 175-178 |
| Bouncy Castle and Corretto jars without signatures | 3.46, 3.42, 3.73, 3.76 | 1.79, 4.40, 5.73, 4.60 | 174-179 |
| the same with the JDK 25 AOT cache | 1.90, 1.68, 1.78, 1.86 | 0.76, 1.05, 1.96, 2.00 | 147-153 |

**Wrong guess: the cache alone is enough.** It took `kestrel status` (C1 only) from 3.2-3.3 to just 2.4-2.7 CPU-seconds. The JVM
verifies a signed jar in every process and leaves its classes out of the cache. Without the signatures the same command took 1.7.
The distribution therefore holds unsigned copies; Maven users of the SDK get the original jars.

**Warm-up.** The cache also holds method profiles, so the training run settles 12,000 transfers on two regions. With 12 replicas
at 5,000 transfers/s after a warm-up of only 1 s, on 8 cores of a machine at load 70-100, the worst region's median was 555, 530
and 318 ms with the cache, and infinite, 8,242 and 706 ms without. That shows the direction only: the machine was overloaded.

A method that was compiled from a profile is discarded when it takes a branch that the profile lacks. The run therefore later grew to three
regions, 72,000 transfers, retries, overdrafts, reads and a replacement, with most replicas behind the wrappers of a local network. It takes
32 s. Its gain was not measured by itself.

**When to create it.** A cache fits one JDK build and one path, so the tarball cannot ship one. Training takes about 22 s and
35 CPU-seconds, more than it saves a 12-replica demo. Only `bench` creates it unasked. An archive that is written at exit was
not an option, since replicas are often killed.

Two costs were avoided without measuring them: the CLI builds only the named subcommand's model, and metrics are formatted
at the scrape by a 30-line writer, with no registry to load.

**The profiles slowed short commands.** `kestrel status` used about 2.9 CPU-seconds, 1.3 of them in twelve C1 threads: the JVM compiles at
its start every method that the cache profiled, most of them a replica's. Three alternating runs each, on a busy machine:

| options | CPU s |
| --- | --- |
| C1 only | 2.84, 2.71, 3.05 |
| and `-XX:-AOTReplayTraining` | 2.53, 2.46, 2.37 |
| and the serial collector, without the statistics file | 2.12, 2.27, 2.49 |
| and `-XX:CompileThresholdScaling=5` | 1.75, 1.88, 2.08 |

The launcher sets them; [cli-start.md](cli-start.md) has the later changes. A single `transfer submit` gets
them too. The wrong guess was the polling: the regions are polled at once, and `status` takes as long under 10,000 transfers/s as when idle.
