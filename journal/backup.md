# What a backup holds

**Problem.** A replica's data directory changes while it is copied, and holds epoch keys, whose erasure is what makes a removed voter harmless.

| option | verdict |
| --- | --- |
| Copy or hard-link the files, leaving out `epoch-keys/` | The growing segment can end inside a block or a request, which the audit reports as damage. RocksDB needs its own checkpoint, from inside the replica. |
| An API call that streams a backup | A new privileged call, and load on the replica's thread. |
| Read the newest snapshot, and write the entries below it again | Chosen. A snapshot is written only after its entries are durable, so a second process can do it with no coordination. |

Writing the entries again recomputes the Merkle root, so a copy of a damaged disk fails instead of being kept. A restore is the same function in the other
direction. It needed no new recovery code: a replica without a log or keys already catches up and registers new keys, and one without an ID index rebuilds it.
The price was that every backup was a full copy, until it became [incremental](incremental-backup.md).

A checksum says nothing about a snapshot that somebody rewrote, so `verify` also compares its ledger state, byte for byte, with a replay of the entries.
The snapshot's chain positions cannot be derived from entries. A restore [leaves them out](bugs/forged-chain-positions.md).

**Found on the way.** The segment scanner stopped silently if the growing file was sealed during the scan. A long copy under load could have ended short.
It now continues in the sealed file.
