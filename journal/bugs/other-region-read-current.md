# A read through another region was current without the bank's own payment

An independent, model-run test of the clients found it. With `--region`, a balance had `stale: false` and a feed exited with 0, both without a settled transfer.

**Cause.** The SDK took the connection's region for the bank's home.

**Fix.** `BankHomeCheck` learns the home from f + 1 voters' acknowledgements, and has that cluster confirm the read too. A replica names the wrong region ahead of a suspension, which hid it. Marking all such reads stale would have made every `feed --region` fail.

**Cost.** One local round trip at a bank's first read. Through another region: a session to the home, and a round trip to it per read.

**Test.** `FreshnessTest.needsTheHomeOfTheBankToConfirmAReadInAnotherRegion`.
