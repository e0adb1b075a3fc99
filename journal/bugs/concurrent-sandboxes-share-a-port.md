# Two concurrent `kestrel dev up` could choose the same port

**Found by** a model-run test, once. A review confirmed the cause.

**Cause.** The command released the locks on its ports when it had written the sandbox's files. Its replicas bound those ports seconds later, and another command could reserve one in between.

**Fix.** The command holds the locks until the network commits. This costs nothing. A stopped sandbox has no process that could hold them, so another network may still take its ports.

**Test.** `DevCommandTest.keepsItsPortsReservedWhileTheReplicasStart`, which fails if the locks end earlier.
