# The TypeScript client refused IDs that it saved while its default state file was unwritable

**Found by** an independent, model-run test of the fixes of 0.3.0.

**Symptom.** One process warns and pays. After the permissions are repaired, another refuses those IDs in an outage.

**Cause.** `SentIds` sent without state, and assumed that later processes would find no file either.

**Fix.** The constructor throws if the default file cannot be opened, as it does for a given `stateFile`. Throwing only if the file exists was
rejected: a directory that becomes writable later gives the same false refusal.

**Cost.** A program of 0.2.0 that runs without a writable home directory must set `stateFile` or `XDG_STATE_HOME`.

**Tests.** `bank-client.test.ts`: "opens no client whose state file is unwritable". It replaces the test that expected such a client to pay.
