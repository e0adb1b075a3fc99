# The gateway could not create its token on a file system without hard links

**Found by** an independent, model-run reading of the gateway.

**Symptom.** With `link` failing, as on FAT and some network volumes, the first start of a gateway failed.

**Cause.** `AccessToken` published the new file by a hard link, so that only one of several starting gateways would win.

**Fix.** It renames the file under a lock, which it deletes afterwards.

**Tests.** `conformance-faults.test.ts`: "a client needs no hard links". `AccessTokenTest` covers the concurrent start.
