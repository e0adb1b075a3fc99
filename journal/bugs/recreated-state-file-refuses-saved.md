# The TypeScript client refused saved IDs after its state file was recreated

**Found by** an independent, model-run test of the fixes of 0.3.0.

**Symptom.** A running process saved transfers after another had recreated its deleted file, and refused the same IDs in an outage.

**Cause.** It appended to the new file, and skipped the part of it that the old file's index covered.

**Fix.** Each scan checks the file's header, so that process sends nothing and refuses nothing from it.

**Tests.** `sent-ids.test.ts`: "sends nothing once another process has recreated its state file".
