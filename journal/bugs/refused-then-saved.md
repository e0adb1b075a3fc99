# The SDK refused an ID, and then paid its earlier submission

Two independent, model-run tests, of the clients and of recorded histories, found it. A retry with a shorter timeout, one at `maxOutstandingTransfers`, or a `submit` beside a waiting `resubmit` was refused. The first call then moved the money.

**Cause.** An ID counted as possibly recorded only once it was sent. A retry that waited for the end of an outage was invisible too, so a later proof of absence refused its ID.

**Fix.** `OutcomeReporter` counts the open submissions of each ID from the call on, and refuses none while another is open.

Processes of one state file had the same fault. A submission that has to wait makes its ID's counter in `.sent` odd. A refusal makes it even, syncs, and looks the ID up again. A sender syncs its record, and then drops the submissions whose counter has moved. One of the two always sees the other.
Designs that were rejected: a record that blocks refusals outlives a killed process; a deadline in it depends on the wall clock; byte-range locks cost linear time each.

**Cost.** Two concurrent submissions of one new ID are held in an outage, and the first to reach its deadline is unknown. A waiting transfer takes 16 more bytes, and a command's first submission reads the current `.sent` files. Other processes do not see a submission during its linger time.

**Test.** `OpenSubmissionTest`.
