# Accidents of the host: names, pipes, open files and caches

The tests had run on IP literals, with logs in files, a high limit on open files and a fresh directory for each build.

| fault | options | choice |
| --- | --- | --- |
| A listen name resolves to `127.0.1.1`, or to a NAT gateway. | `init` writes `0.0.0.0`; decide at the start | At the start. That also repairs existing files, and replicas that share a machine and a port under different names keep working. The metrics address is never widened, since it has no authentication. |
| The JVM caches an address for 30 s, and a failure for 10 s. | Netty's resolver; a shorter time | 1 s, in Kestrel's own processes. Netty's resolver bypasses the system's name service. The SDK leaves its host program's global setting alone. |
| A full pipe blocks the thread that logs. | non-blocking standard error; a writer thread | A thread with a bounded queue. The non-blocking flag would be shared with every process that holds the pipe. |
| Of 1,024 open files, clients could take 512, peer handshakes 512 and metrics 256. | refuse a low limit; scale the shares | Both: the shares are 1/2, 1/16 and 1/32, and a replica refuses to start if the rest is too small. |
| After an upgrade in place, the JVM ran the old classes from its AOT cache. | a build ID; sizes and times; the jars' content | The content. A build ID misses a replaced jar, and reproducible archives have equal times. `cksum` of the 80 MB takes 29 ms for each command. |
