# After a power loss, a client refused an ID that it had sent

An independent, model-run test of the verifiers and client stores found it. A gateway's file system was shut down without a flush while a transfer was in flight. The retry was refused, and the money then moved.

**Cause.** The append to `.sent` was synced only by the next save of the state, and an outage has none.

**Fix.** A signed request leaves only after its IDs are synced. One sync at a time runs on a worker, and covers all waiting requests. A request in which a submission has ended meanwhile is signed again without it, since a retry may have been refused before the record was visible.

**Cost.** One sync before each request. The save before a receipt has one sync less, so the median rose by under 1 ms on average, which is within the noise.

| gateway | p50 of three runs, ms | p99, ms |
| --- | --- | --- |
| 0.2.0 (93a7e523) | 30.5, 35.3, 33.7 | 60.9, 73.3, 74.5 |
| with the fix (26da1d18) | 34.6, 35.3, 31.5 | 73.0, 92.3, 65.5 |

The runs alternated, each with 300 calls of `POST /v1/transfers` at 20 a second, open loop, one transfer per signature, after a warm-up.
Both gateways and one region of four replicas (`kestrel dev up`, with the fix) shared 3 cores of a busy AMD EPYC virtual machine, and an ext4 disk on which `fdatasync` took 4.0 ms.
Throughput was not measured.

**Test.** `StateStoreTest.sendsNoRequestBeforeItsIdsAreDurable` shows the order. Only the run on a loop device shows the `fsync` itself.
