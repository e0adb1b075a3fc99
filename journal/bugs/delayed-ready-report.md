# A delayed report activated a pending region that had fallen behind

**Found by** a model-run review of [the stale flag's fix](stale-complete-region.md), and reproduced in the simulator.

**Symptom.** The last member's `report_ready` arrived 45 s late, when three of the four members had been down for 35 s. The region became active, and the network of two regions had no majority.

**Cause.** A member checks the other first voters when it signs the report, and the report stayed valid until its author's next command. A lying voter or a cut-off region could hold it for any time.

**Fix.** The report has an expiry, 15 s after the later of the last cut's time and the network time. Rules 2 already execute such a command, so no format or rule changes. Under rules 2 a cut-off region's copy still executes, and rules 1 have no expiries.

**What remains, and why it loses nothing.** Members can fail within those 15 s, and one can retract its completeness meanwhile. A lying member could [report last at any time](last-ready-report.md).
The result is the state of a region that fails just after its activation. No release of a disk reads the ledger's flags: a removal and a retirement both ask the voters whether they store the history now.
A voter with a gap checks no ID, whatever its flag says.

**Cost.** A pending replica that is over 15 s behind cannot report. A region whose chain time is further ahead drops the report, and the next region gets it 1.5 s later.

**Tests.** `HandoverTest.delayedReportDoesNotActivateAPendingRegionThatFellBehind` and `pendingRegionBecomesActiveWhileRegionsHaveFastClocks`.
