# Unread error responses exhausted a gateway's heap

**Found by** an independent, model-run test of the limits.

**Symptom.** About 240 unread responses with status 400 ended the gateway.

**Cause.** An error quoted an invalid value of 2 MB whole, after the limit had been checked.

**Fix.** A detail keeps 3,000 characters, from both ends. The responses of groups check the limit again. A group counts as open only once its body has arrived. The read-only token has its own limit, so it cannot stop payments.

**Cost.** A long list of errors loses its middle.

**Test.** `HttpErrorTest`.
