# A retired home's proof of absence hid a payment at its successor

Two independent, model-run tests, of the clients and of recorded histories, found it. A home with fast clocks proved an ID absent, and was retired. The gateway settled the ID at the successor, and refused it in the next outage.

**Cause.** Sendings and absences shared one value, ordered by chain time, which is per cluster. It needed no wrong clock either: a process that still used the retired home could prove absent what another process had saved at the successor.

**Fix.** Absences have their own keys, which include the network epoch of the proof. Only the latest epoch in which any process has sent counts. Keys by cluster would have left the second case. Sendings keep their format, and the absences that 0.2.0 wrote count as sendings.
An ID that a look-up finds saved is marked again, since another client may have recorded it after a proof of absence (`ResubmissionTest`).

**Cost.** After a change of the set of regions, or the upgrade, an absence has to be proved again.

**Test.** `SuccessorRefusalTest`, and `ReleasedSentIdsTest` for the format.
