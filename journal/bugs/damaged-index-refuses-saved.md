# The TypeScript client trusted a damaged index

**Found by** an independent, model-run test of the fixes of 0.3.0.

**Symptom.** With 4 KiB of an index run zeroed, a fifth of the saved IDs were refused in an outage.

**Cause.** The runs of `IdIndex` had no checksum. Neither had the log, whose reader skipped whatever did not look like a record. A running process also
accepted a log that had shrunk.

**Fix.** Each page of a run has a checksum, which covers the page's index and whether it is the last. A search or merge that meets a wrong one deletes the run, and
the log replaces it. Each line of the log has a checksum too. A short line of digits is a torn append, whose request never left. Any other invalid line may have held any ID, so the
client goes on paying, but refuses nothing. No release has written the earlier format.

**Cost.** 8 more bytes per transfer. A log that loses its end while no process runs cannot be told from a shorter one.

**Tests.** `sent-ids.test.ts`: "rebuilds a run with ...", "refuses nothing from a log with ..." and "sends nothing once its state file has shrunk".
