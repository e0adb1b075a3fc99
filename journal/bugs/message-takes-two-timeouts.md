# A pacs.008 at the gateway took twice its timeout

**Found by** an independent, model-run test of the clients.

**Symptom.** If the region hung just before a pacs.008, the status 504 came after twice `--timeout`.

**Cause.** After its submission had used the deadline, the message looked its open payments up. Concurrent messages share that look-up and the read of the directory, so both have their own timeout.

**Fix.** A message waits for a shared read until one second after its deadline, or after that read's start if that is later. A first version limited only messages of payments, and a further such test showed the same delay for a large pacs.004 or match.

**Cost.** After the deadline, a look-up that takes over a second leaves a recorded payment `PDNG`, and the message must be repeated.

**Test.** `FollowUpProgressTest.paymentMessageEndsAtItsDeadlineIfTheRegionHangs`.
