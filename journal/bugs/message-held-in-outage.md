# A new pacs.008 was held through an outage

**Found by** an independent, model-run test of 0.6.0 before its release, which sent the same calls to gateways of 0.5.0 and 0.6.0.

**Symptom.** While all voters of the home were paused, the gateway held a new pacs.008 with a UETR, and paid it when they returned. Release 0.5.0 refused it, as both releases did with a plain `TxId` alone.

**Cause.** The new look-up of [other spellings](../uuid-spellings.md) came before the submission, and needs the home. A message's call held no keys, so the SDK's refusal of open calls did not apply to it.

**Fix.** That look-up runs as a call with the message's keys, like that of a JSON transfer. A new message gets `PDNG` with 503 at once. One with a key that this client has sent still waits for its outcome.

**Not changed.** In such an outage, a message with only plain `TxId`s, a pacs.004 and a pacs.002 are refused, but their reply waits for the home or the deadline, as in 0.5.0.

**Test.** `OutageTest.refusesANewMessageWhileTheHomeIsUnreachable`.
