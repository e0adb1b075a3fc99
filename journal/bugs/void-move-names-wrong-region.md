# After a void move, `recover adopt` named a region in which the bank could not pay

**Found by** an independent, model-run test of the operators' tools, in one run with a control.

**Symptom.** A bank moved for the first time, and set its profile's `region` to the new home. A recovery from a backup voided the move. `recover adopt` named that region's successor, where each payment failed with `WRONG_REGION`. Nothing is lost or paid twice.

**Cause.** `adopt` is offline, and maps the profile's region. A client follows a bank's home only if the bank has moved, and in the kept state it has not.

**Fix.** In a recovered network, a client asks f + 1 voters for each bank's home once, and follows the answer as it follows a move. Any region then serves as the profile's.

| other option | why not |
| --- | --- |
| `adopt` reads the home | It runs before the new network does, and the genesis has only the state's hash. |
| The recovery raises every home generation | That changes the replay of networks that are recovered already. |
| Replicas set `bank_moved` | A client of 0.5.0 would retry for ever instead of naming the home. |

**Cost.** One tick and one round trip before a bank's first call on a connection, only in a recovered network. A client of 0.5.0 still gets `WRONG_REGION`.

**Test.** `VoidMoveTest`.
