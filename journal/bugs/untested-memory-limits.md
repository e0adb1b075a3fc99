# Four memory limits had no test

**Found by** a model-run check of the tests. Six doubtful [limits](../../docs/memory-limits.md) were then removed together, and the related test classes noticed only two: the sessions, and the fragments of one path.

Each test below fails without its limit.

| limit | test |
| --- | --- |
| Pending answers to state transfer | `ResponseQueueTest.boundsThePendingResponses` |
| The SDK's frame of 16 MiB | `GrpcConnectionTest.endsASessionAtAFrameAbove16Mebibytes` |
| The gateway's retained feed entries | `GatewayTest.dropsTheOldestRetainedFeedEntryAtTheLimit` |
| The gateway's bodies being parsed | `GatewayTest.parsesAtMostFourLargeBodiesAtOnce` |
