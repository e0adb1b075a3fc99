# A retirement counted a region that had just failed as live

**Found by** an independent, model-run test of membership changes on real processes.

**Symptom.** One of three regions was killed, and another was retired 2 s later. The command succeeded and left one live region of two, so the network stopped.

**Cause.** `LivenessCheck` counted every region from which a batch had arrived in the last 5 s.

**Fix.** A voter answers a retirement, or its dry run, only once a majority of the remaining regions has accepted a cut that was unknown when the call arrived. After 5 s it refuses.
A shorter window would only have narrowed the race. Votes on a batch still use the 5 s, since the dry run keeps a refused command's signatures from the voters.

**Cost.** A retirement waits for one cut in its dry run, and one in its submission. A region that fails after that has the same effect as one that fails after the retirement.

**Test.** `CommandRefusalTest.retirementDoesNotCountARegionThatHasJustFailed`.
