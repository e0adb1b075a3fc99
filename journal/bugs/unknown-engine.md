# A region with an unknown engine name halted the network

**Found by** an independent, model-run test of the replica's input checks.

**How it showed.** `add_region` with `PBFT` for `pbft`, through the API, was recorded, and the region became active. Its replicas then exited at each start. A network of one region had lost its majority for good.

**Cause.** Only the CLI checked the name. A replica first uses it after the activation.

**Fix.** `SubmitCommand` refuses the name. A member also reports no readiness while its software lacks its region's engine, so a region that an older replica has ordered stays pending and can be cancelled. A result code would have needed a new rules version.

**Cost.** None.

**Test.** `ApiLimitTest.refusesARegionWithAnUnknownEngine` and `regionWithAnUnknownEngineStaysPending`.
