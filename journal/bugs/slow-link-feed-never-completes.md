# A feed never arrived over a slow link

**Found by** an independent, model-run test of the clients.

**Symptom.** At 1 Mbit/s, with 30,000 entries, `feed` failed at its deadline, and so did a new `--batch` file of one row.

**Cause.** A step made 16 scans at once. Each was repeated at another voter every 500 ms, and the copies filled the link until the client closed its connections as
silent.

**Fix.** A step starts at 512 positions. It doubles if it ends within that timeout, and halves otherwise, down to 32. Backward pages follow the same size.

**Cost.** A feed with a long backlog takes five more round trips to reach its full step.

**Tests.** `PagedReadTest.readsFeedBacklogAtAThirdOfTheLinkRate`, whose case at 250 kbit/s fails without the fix.
