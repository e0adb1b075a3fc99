# A key that returned after its token was never found

**Found by** an independent, model-run test of the HSM support.

**Symptom.** The gateway answered `signer_failed` until its restart.

**Cause.** "No key matches" counted as a configuration error, which skips the library's reset. The library lists new objects only after one.

**Fix.** Once a signer has opened its key, a URI that matches no object, or several, resets the library. An error of the PIN still does not.

**Cost.** While the key is absent, the library's other sessions are reopened once a second.

**Test.** `HsmTest.signsAgainOnceTheKeyFollowsItsToken`.
