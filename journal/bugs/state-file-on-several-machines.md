# Two machines could share a state file

**Found by** a model-run review. No network file system was at hand, so the loss of a record was not reproduced.

**Problem.** `IdLogWriter` appends with `O_APPEND` and no lock. One kernel makes that atomic. By open(2), NFS does not for several machines: each computes the offset itself, so one overwrites the other's IDs.
A record of the same length leaves valid checksums, and the client could then refuse an ID that it has sent.

| option | why not |
| --- | --- |
| Lock each append | A [paused process](paused-lock-holder.md) would stop the others' payments. Readers would still trust cached file sizes. |
| Read each append back | The other machine can overwrite it afterwards. |
| Refuse network file systems | A volume that one machine at a time mounts is safe, and usual for containers. |

**Fix.** A sending process already locks one byte of a file. That byte now lies in a range chosen by the kernel's boot ID. A process that finds a lock in another range appends and sends nothing, and says why.

**Limits.** It needs Linux, and locks that reach the server. The TypeScript client has no file locks, and its README requires a local file system.
The same review found that its `engines` admitted Node.js 21, 22.0 and 22.1, which lack `zlib.crc32`. They are excluded now.

**Test.** `SentIdsTest.appendsNothingWhileAnotherMachineUsesTheStateFile`, in which a second process locks with another machine's hash.
