# What a refusal says of an ID

## Problem

`Refused` described one submission, and every interface printed it as a fact about the ID. The retry that follows an unknown outcome was refused, and then the first submission settled.
Separately, a chain time of `Long.MAX_VALUE` from one liar overflowed, the request was signed again with an earlier expiry, and absence was proved for that expiry alone.

The checkers only required that an ID is unrecorded if *all* its submissions were refused, and the lying replica shifted its clock by an hour, never to a limit.

## Options

With no reachable voter, a new ID and one that another client has sent look the same, and P6 requires that new writes are refused.

| option | result |
| --- | --- |
| Never refuse without a proof of absence | Breaks P6: a cluster without a quorum cannot give the proof. |
| Look up every ID before a refusal | Built first. A refusal then takes a round trip, which `RefusalTest` forbids for a lost quorum, and it loads the surviving voters. Kept for a suspension and for a region that is cut off. |
| Remember the sent IDs, and say unknown at once | Built next. Callers and checkers take unknown to mean that the deadline has passed, and a retry with a long deadline no longer got a result. |
| Remember the sent IDs, look them up, and hold the retry until its deadline | Chosen. |

The memory is a 64-bit hash and the latest expiry for each ID: 140 ns a transfer. A collision can only turn a refusal into unknown, or the reverse for an ID proved absent, with a probability of about 2^-44 a look-up.
Beside a state file it is an append-only log, written before the request leaves (32 µs a request) and synced with the state. A killed process therefore loses nothing. A power loss can lose
IDs that had no outcome yet, for which the caller has `resubmit`. Putting the IDs into the state file would have rewritten megabytes for each receipt.

## Old IDs

The memory at first kept two generations of 262,144 IDs, so in an outage an older ID that had settled was refused. No test sent more than the bound and then retried the first ID.

| option for older IDs | result |
| --- | --- |
| Unknown for every ID once one is forgotten | Breaks P6 after a minute at peak. |
| A Bloom filter of fixed size | Never a false refusal, but it saturates: at 1,000 transfers a second, 128 MB last about a day. The TypeScript client, which keeps no files, does this. |
| **Sorted runs on disk, merged in the background** | Exact, at 16 bytes a transfer. A look-up is a binary search in each run, and happens only for a transfer that cannot be sent. |

The separate log of IDs with an unknown outcome only protected those from eviction, and is gone.

## Retries of reads

A quota refusal went to every voter and back without end. A read now fails after f + 1 of them, since one voter may lie, and the principal's next reads fail locally for 100 ms:
ten reads over the quota cost 5 calls among 13 voters.

We did not take the usual budget, a share of the first attempts, because one faulty voter makes *every* read need one retry. A token is instead returned when its retry leads to an answer.
2,000 reads of an overloaded cluster cause fewer than 1,000 retries in 5 s, and 2,000 reads fail over from one liar without delay (`ReadLimitTest`).
