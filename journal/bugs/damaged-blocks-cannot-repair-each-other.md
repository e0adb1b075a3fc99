# Copies with different damaged blocks could not repair each other

**Found by** an independent, model-run reading of the stores.

**Symptom.** Four voters each had another damaged block in one segment, and none ever became complete. Two archives with different damaged blocks in one object were never repaired.

**Cause.** A voter served nothing of a quarantined file. An upload asked each source for 1 MiB, and one block failed the whole page.

**Fix.** Until its repair, a voter serves the intact prefix of each request from the `.damaged` file, after it has verified those entries against its own Merkle root. An upload halves a range that no source serves.

**What remains.** A file with a damaged index, or with only a part of a segment, is not served. `kestrel recover` still reads its blocks.

**Cost.** An upload without any source asks each up to 16 times before its retry delay.

**Test.** `PartialDamageTest`.
