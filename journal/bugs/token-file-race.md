# Of two gateways that started without a token file, one exited

**Found by** an independent, model-run test of the gateway and the verifiers.

**How it showed.** While the disk stalled, both found no file, and the second creation failed.

**Cause.** `AccessToken` checked and then created. The file was also visible while it was empty.

**Fix.** The token is written to a temporary file, which is then linked to the name. A gateway that loses the race reads the other's token.

**Cost.** Creating the token needs a file system with hard links.

**Test.** `AccessTokenTest`.
