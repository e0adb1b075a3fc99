# The limit on all send queues disconnects healthy peers

**Found by** an independent, model-run reading of the fixes of 0.3.0.

**Symptom.** In a unit test, 19 stalled peers held 3 MiB each. A broadcast of 4 MiB then disconnected all ten of its receivers, and no stalled peer.

**Cause.** The largest queue was dropped first. The receivers share one array, so dropping one of them freed nothing.

**Fix.** A queue's size is weighted by the time since it was last empty.

**Cost.** None.

**Tests.** `LinkTableTest.dropsStalledQueuesBeforeALargerNewBroadcast`.
