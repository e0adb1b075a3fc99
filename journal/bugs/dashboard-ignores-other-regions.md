# The dashboard called a cut-off region in sync, and omitted an outage

**Found by** model-run reviews of the operator's tools.

| symptom | cause | fix |
| --- | --- | --- |
| A cut-off region had 3 of 103 entries, and its replicas were "in sync". | The page compared a replica with its own region. | It compares with the longest ledger that f + 1 voters of any region report. |
| A region that refused writes hid one that was wholly down. | The headline returned at the first kind of problem. | It lists every kind, worst first. |
| A region that was wholly down was amber, and a lost quorum red. | Silence may be the dashboard's own link. | Both are red. The text still claims only "No status". |
| A page without a server gave no age. | | It shows the age and the time of its data. |

Comparing the regions is not enough: a dashboard on the cut-off side sees no longer ledger. So "in sync" also needs a region that accepts writes. Otherwise the row shows the number of entries.

**Cost.** The regions answer at different times, so under load a healthy replica shows a few hundred milliseconds of entries as behind.

**Tests.** The last four of `dashboard.test.js`.
