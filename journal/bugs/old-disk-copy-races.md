# `kestrel bench` failed while it copied a disk

**Found by** one of our runs of `lost-disks.toml` on a busy machine.

**Symptom.** The run ended before its warm-up with `id-index/ingesting: no such file or directory`.

**Cause.** By reading: the runner copies a replica's directory as soon as it has sent SIGSTOP. A thread that is in a system call, or waits for a core in one, still finishes it.

**Fix.** The copy starts again if a file disappears.

**Cost.** None.

**Test.** `DirectoriesTest`.
