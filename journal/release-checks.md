# Checks before release 0.4.0

## Campaigns

| scenario | seeds | commits | failures |
| --- | --- | --- | --- |
| default | 2,000 | `6552f49b` | none |
| `settlement`, which is the default with more kinds of traffic | 20,600 | successive ones; 3,500 on `0de7f642` | 5, of one cause: a new check for lag read the chain of a retired region, and stopped the replica. None in the 14,000 seeds after the fix. |
| `archive` | 600 | `6552f49b` | 2, both [a wrong check](test-changes.md#the-key-of-a-reservations-end) |
| `runs`, `moves` | 400, 300 | `6552f49b` | none |

The aims of 100,000 default seeds and 20,000 of `archive` were not reached. A seed of `settlement` or `archive` takes about 3 CPU-seconds, and the profile is flat: no method has over 6%.

## Real processes, on `0de7f642`

| check | result |
| --- | --- |
| An outside checker, written from the docs; three new seeds, on 4 busy cores each | No violation. Under CPU saturation, one had receipt gaps of over 10 s and reads of up to 26 s, and one paused a moved bank for 5.7 s. On 10 cores, that seed's longest pause was 3.8 s. |
| An upgrade from 0.3.0 under load, twice | Nothing was lost, and the audit passed. Beside other runs, one region refused writes for 11.6 s. With less load on the machine, refusals lasted 4.8 to 6.7 s, and receipts paused for up to 7.9 s. |

## Open

The checker also moved a bank to Lagos while Lagos's inbound links were cut for 22 s. Two submissions of another bank, whose home was already Lagos, began 5 s after the cut. They were not refused, and were saved 20 s later.
The cores were half idle. An earlier run of that plan on saturated cores held 18. The cause was not traced, and the plan has not run without the move.
