# `kestrel bootstrap` stopped following the membership without a word

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After its key was rotated, it kept forwarding to the voters that it knew. Banks were refused once the last of those had left.

**Cause.** It only read a cached configuration, so it never saw that its authentication had failed.

**Fix.** It makes an authenticated call every 2 s, and exits with 1 once the voters refuse its key. An outage does not end it.

**Tests.** `FormerMemberTest.bootstrapFailsOnceItsKeyIsRevoked`.
