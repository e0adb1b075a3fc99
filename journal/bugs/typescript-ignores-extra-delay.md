# The TypeScript client resent requests to a slow cluster

**Found by** a model-run comparison with the Java SDK.

**Symptom.** While receipts take over 3 s, every request is abandoned, signed again and sent to the next voter, which adds load to a cluster that is already slow.

**Cause.** The timeout of an attempt was constant, and `extra_delay_millis` was not read.

**Fix.** An attempt waits 3 s plus twice the (f + 1)-th highest extra delay, which counts up to 2 s, as in the Java SDK. The timeouts for a silent connection and a look-up already exceed the SDK's longest ones, and stay.

**Tests.** The two tests of the extra delay in `bank-client.test.ts`.
