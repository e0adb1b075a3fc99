# The TypeScript client sent nothing after a directory had held its state file's path

**Found by** a model-run review of the tests, in the conformance scenario "an ID that cannot be made durable is not sent".

**Symptom.** After the intact file was back, every submission was `unknown` with "was truncated below size=4096", until a restart. Nothing was lost.

**Cause.** The check for a truncated file remembers the largest size of the path. It took the directory's size, which on ext4 exceeds that of a short log.

**Fix.** `IdLog.getSize` throws for anything but a regular file, and keeps its last size. This costs nothing.

**Test.** "recovers after a directory has held the path of its state file" in `sent-ids.test.ts`, and the scenario above.
