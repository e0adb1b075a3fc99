# A lying voter could replay the command of an ended process

**Found by** a model-run analysis of [key replacement](../activating-a-configuration.md).

**Symptom.** The voter kept a replica's report of lost keys, and had it ordered at any time after that replica had restarted. That cost a renewal of keys, and no vote.

**Cause.** The command stayed valid until its author used the sequence number.

| option | result |
| --- | --- |
| Bind the command to the restart nonce | A locked batch can hold it before the next nonce is certified, and an audit sees no nonces. |
| A command at every start | An entry per restart, and the liar can still be first. |
| **An expiry** | Commands have had that field since rules version 2, so no format or rule changes. |

**Fix.** A replica's command expires after 4 s. Each retry, every 1.5 s, is valid for 1.5 s longer than the one before, so slow ordering cannot starve it.
The lifetime counts from the latest of the wall clock, the chain time and the network time. The ledger's time alone is too old just after a snapshot, when a returning voter reports its lost keys.

**A regression of the first fix.** The expiry gave each retry other bytes. A leader that had dropped an ended process's command then took another retry of it from a slower voter, and ordered it.
`ActivationTest.commandOfAnEndedProcessIsNotOrdered` failed in 30 of 80 runs (seeds 1 to 40), against none at `98dc7eed`. The pool now compares reports without their expiry.

**What remains.** A process that restarts within the lifetime can still see its predecessor's command execute. A correct leader with a slow disk does the same, so no rule can tell that from a replay.
Under rules version 1 commands have no expiry.

**Cost.** 10 bytes per entry of a replica's command.

**Test.** `LyingMemberCommandTest.replayedCommandOfAnEndedProcessCausesNoEpoch`.
