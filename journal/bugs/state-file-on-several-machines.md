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

**Without shared locks.** That guard needs locks that reach the server, and the TypeScript client has none. Both clients therefore keep an `.owner` file with the machine that appended last and a counter of its changes.
They claim it before an append and read it again afterwards, which needs only close-to-open consistency. If it has changed, the request is not sent, and the record is marked as damaged: payments go on, and refusals become unknown.
Machines that take turns lose nothing. Outside Linux, the host name identifies a machine.

**A writer that dies.** That mark follows the overwriting append, so it was missing if the process died in between, and late while it was paused.
On a file system that is not known to be local, each append now has an empty file in `.intents`, named by its claim. The writer creates it, reads the `.owner` file again, appends, and deletes it.
A machine that claims the log lists that directory before its first append. One of the two sees the other, and an intent of another claim marks the record as damaged before any ID depends on it.

| option | why not |
| --- | --- |
| A marker record at each change of machine, which readers verify | A paused writer can compute its offset after the marker. |
| Intents on every file system | A restart changes the boot ID, so each power loss during a sync would end all refusals. A local append overwrites nothing. |
| Start a new file at each change of machine | It needs the lock that is missing, and the TypeScript log has one file. |

**Cost.** Two small reads per sync. On a network file system also a third, a creation and a deletion.
There, a process that is killed during an append ends refusals once the machine changes or restarts, until the files are removed: a dead writer looks like a paused one.

**Limits.** Programs of 0.4.0 do not claim the file. Nothing has run on NFS: the tests overwrite the records themselves.

The same review found that its `engines` admitted Node.js 21, 22.0 and 22.1, which lack `zlib.crc32`. They are excluded now.

**Test.** `SentIdsTest.appendsNothingWhileAnotherMachineUsesTheStateFile`, in which a second process locks with another machine's hash. `DamagedSentIdsTest.detectsThatAnotherMachineOverwroteAnAppend`, and "refuses nothing after another machine overwrote an append" in `sent-ids.test.ts`. Both also look the ID up before the overwriting machine's last step.
