# Unfinished calls in small HTTP/2 frames exhausted a replica's heap

**Found by** an independent, model-run test of the replica's input checks.

**How it showed.** Nine connections without a key left calls of 4 MiB unfinished, in DATA frames of 1,000 bytes. The replica ran out of memory while `kestrel_api_buffer_bytes` stayed near 0.

**Cause.** The limit counted Netty's direct buffers. gRPC merges runs of small frames into heap arrays, and releases the buffers.

**Fix.** `InputMeter` follows each stream's DATA frames, and charges the incomplete message, the input that waits for the session, and the objects of unmerged frames. Received minus delivered bytes would not do: one undelivered byte retains a whole merged array, so the charge keeps its peak until the stream holds nothing. Unusually large headers are charged too: 20,000 streams with 7.5 KB of `grpc-accept-encoding` each kept a replica in garbage collection for 29 of 46 s.

**Cost.** Input in large frames is counted twice while it waits, so such connections are evicted earlier.

**Test.** `ApiEndpointTest.countsAnIncompleteCallThatArrivesInSmallFrames` and `countsLargeHeadersWhileTheirStreamLasts`.
