# Storing entries as facts that never change

Three writers touch the same positions: execution, re-execution after a restart, and backfill. A
snapshot can move the end of the ledger at any time, also while a backfill runs.

The first design truncated the store to the snapshot's size at each start. That needs an atomic
rewrite of a sealed file, which may be hard-linked, and it races with backfill. But only committed
entries are executed, so the entry at a position is the same whoever writes it. The store therefore
never removes or rewrites anything: a write adds the positions that are absent and compares the
others. A difference would be a fork, and stops the replica.

## Which Merkle nodes to store

| option | bytes per entry | an old proof needs |
| --- | --- | --- |
| all nodes | 64 | no hashing |
| level 7 and above, in the block and in the index | 1 | up to 247 hashes |
| **the same, and level 4 in the block** | 3 | 26 hashes, and up to 11 for the levels 5 to 7 |
| segment roots only | 0 | up to 131,071 hashes |

Measured: 3.2 bytes of overhead per 150-byte entry in all, and 0.24-0.27 ms to read, prove and verify
a random entry. Receipts do not pay that, because recent blocks stay in memory with all their nodes.

A retry of a stored entry cost a replica 150 µs, half of it for hashing the block, so level 4 was added. `StorageBenchmark`'s proof, with 500,000 entries of 110 bytes on tmpfs,
in three alternating pairs on a shared machine:

| | median to read, prove and verify a random entry, µs | bytes per entry |
| --- | --- | --- |
| without level 4 | 56, 58, 64 | 93.2 |
| with it | 28, 29, 30 | 95.2 |

The cost of an append stayed within its noise. What remains includes opening the file, the checksum and unpacking all 128 entries; it was not profiled.
Two other options were not built. A cache of nodes gets no hits from a week of IDs. Cheaper hashing leaves 247 hashes of two SHA-256 blocks each.

The roots precede the block in its frame, so the code that recognizes a torn tail by its missing nodes is unchanged. A reader uses them only if they lead to the block's node of level 7.
They are then as trustworthy as that node, and the scrub need not know them. Archives and backups do not have them, so their format is unchanged.

Nodes above the segment level are computed on demand and appended to one file. Without that file,
the first old proof after each start would open every segment: 30,000 for a year of history.
