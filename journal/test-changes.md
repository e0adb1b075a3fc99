# Review of changed tests

A fault test that fails is evidence against the system until somebody shows that the test is wrong. Each change below was checked
independently of its making, by running the earlier test on the later code.

| test | change | finding | verdict |
| --- | --- | --- | --- |
| `LyingLeaderTest` | The latency limit went from 400 to 600 ms after a failure. | The test was not wrong. All 16 attacks now give 220 to 240 ms, and 600 ms would have passed a delay of a whole further round trip. | 400 ms again |
| `OverloadTest`, flood | Four times the checking speed, a smaller overload and 4 s instead of 6, after a failure. | The test was right: the flood replaced correct leaders ([overload](overload.md)). | System fixed; both scales run |
| `SubmissionTest` | Twelve banks on two voters, not on four. | The design changed on purpose, and the test still requires exact counts. | Accepted |
| `FailoverTest` | The faults are put on voters that the connection uses. | A fault on an unused voter tests nothing. Both assertions are unchanged, and each needs its fault to occur. | Accepted |
| `OrderingSimulationTest` | The preferred coordinator returns after 8 to 12 s, not 60 to 70 s. | The design changed on purpose, and the window is narrower. But the minute had also guarded against a flapping region, and nothing tested the doubling that replaced it. | Accepted; the test now requires 8, 16, 32 and 64 s |
| `CampaignTest` | 100 seeds instead of 200, for time. | Seeds 101 to 200 pass, so it hid nothing, but it was half as strict to save 30 CPU-seconds. | 200 again |
| `DiskFaultTest`, full disk | The background traffic no longer conflicts with a test's own transfer. | The test was wrong: a conflicting copy may win, and `Conflict` is then correct. Seed, draws and assertions are unchanged. | Accepted |
| `DiskFaultTest`, 300 crashes | Crashes go on until the ledger has 1,000 entries, instead of asserting that it has. | The count only kept the comparison from being empty, and seeds 1 to 16 gave 120 to 1,163. There are at least as many crashes and entries as before, and each further round needs receipts in time. | Accepted |
| `FalseRepliesTest` | Ten seeds instead of three, all of them in `MutationTest`. | With seed 1 alone, the mutant that accepts f signatures survived once connections chose their voters at random. | Stricter; not checked by a second reader |
| `RequestWindowTest` | The window is twice the open requests, not unlimited. | The design changed on purpose. The new assertion is exact on both sides, and growth past 100,000 is still required under a load that uses it. | Accepted |
| `MembershipTest`, two cases of re-keying | Voters register more keys first, and a replacement, not a second re-keying, leaves a voter without a key. | The rule changed on purpose: re-keying alone must leave every other voter two keys. No assertion changed, and a new case covers the wait. A voter that lost its keys now waits while another one with two keys or fewer is down. | Accepted, from reading alone |

`FalseRepliesTest` went from seeds 1 to 3 to seeds 1 to 10, because a mutant survived the first three. A second reader confirmed that it only adds seeds.

`DeferredVerificationTest` now starts its forgeries for a worker at four instants, the old one among them, and `PeerMessageFuzzTest` has one more burst of large requests. Both had reached
their case by the timing of one seed, which new client calls changed. No seed or assertion changed. Not checked by a second reader.

## A read behind a receipt

The script that first showed reads going backward stops Lagos, pays, lets the payee see the entry in its feed, stops all regions, and starts Lagos alone. It passes only if both balance reads *succeed*
with a ledger size above the payment's position. Lagos never received that entry, so none of its voters can sign such a balance. The state files hold a tree head, not balances, and a client that
computed one from a receipt could not know the account's other entries. The payee has never read its balance at all. So the only true outcome is a failure, and the script's `set -e` counts that as the fault.

`ReadAfterRestartTest` replaces it with the same steps on real replicas. It requires `BEHIND`, exit code 1 and no output from both balances and from the look-up, which the script only printed.
It kills the feed with SIGKILL, not SIGTERM. It also requires that Lagos answers a client that has not seen the entry, and that both balances are right once Frankfurt returns.
A second reader ran those steps as a script: 0.1.0 fails them with the old balances, and this version passes.

A second reader confirmed that the script is wrong and that the test is stricter, and ran the test's steps as a script on both versions. Release 0.1.0 returns both old balances with exit code 0, and
`NOT_FOUND` for the look-up. Version 0.2.0 gives `BEHIND` three times, and the right balances afterwards.

## Version 0.2.0

These were checked by reading alone.

| test | change | verdict |
| --- | --- | --- |
| `RequestPoolTest` | It counts the requests over several batches, since one ordering window no longer holds all 32. | Accepted; the counts are still exact. |
| `OpenFileLimitTest` | It expects `api_connection_evicted`, which replaced `api_connection_refused`. | Accepted |
| `ApiLimitTest`, `DevCommandTest` | Values for string fields; locks on the ports of a stopped sandbox. | Accepted; no assertion was removed. |
| `BackPressureDeadlineTest` | The onset lasts 2.5 s instead of 4, with a limit of 850 ms instead of 2,000. | Stricter; the recovery is required sooner. |
| `ThinLinkTest` | 20 phases for the recovery instead of 60. | Stricter |
| `FreshnessChecker` | It uses the reader's home, not the signer of the answer, after seed 51166 failed. | Accepted; it now checks what `outcomes.md` promises. |
