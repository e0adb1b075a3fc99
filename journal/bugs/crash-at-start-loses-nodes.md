# A crash during a start lost the Merkle nodes of a jump

**Found by** an independent, model-run test of durability.

**Symptom.** Replicas that were killed while starting came back with an empty `entries/nodes`. Two regions that together held every entry could then not prove their
halves to each other.

**Cause.** To drop the nodes above its snapshot, a start truncated the file and appended the others again. The repair of a divergence dropped every node, those of its
certified prefix too.

**Fix.** `FileReplacement` is the one way to replace a file: write another, sync it, rename it. The nodes, the label, snapshots and the balance index use it. A repair
keeps the nodes of the certified prefix. The other truncations in `storage` remove only bytes from the first invalid frame on, or samples that no saved state counts. The
other renames and deletions concern pruned, superseded or quarantined files.

**Cost.** Two more syncs in a start that drops a node.

**Tests.** `EntryStoreTest.crashAtAnyStepOfAStartKeepsTheNodesOfAJump` fails the disk at every operation of a start. `repairKeepsTheNodesOfAJumpInTheTrustedPrefix` covers
the repair.
