# One damaged partition deleted a whole ID run

**Found by** an independent, model-run reading of the archive.

**Symptom.** Each of four voters had a flipped bit in another partition of one run. The first repair read all their partitions, so every voter deleted its copy. The run's entries were below the retention floor and the run was not final, so nobody could fetch or build it, and no new ID could be checked.

**Cause.** A run was treated as derived data that can always be built again.

**Fix.** A damaged run leaves the look-ups, but its file stays as `.damaged` until local runs cover its range, or the archive's final run has been read back. Each part is verified when it is read, so the replica still serves the intact ones. Its repair copies those, and fetches the others. A file with a damaged manifest is read with a peer's.

**Cost.** Twice the run's disk space during its repair.

**Test.** `DamagedRunRepairTest`.
