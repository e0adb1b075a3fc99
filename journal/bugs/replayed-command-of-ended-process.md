# A lying voter can replay the command of an ended process (open)

**Found by** a model-run analysis of [key replacement](../activating-a-configuration.md).

**Symptom.** The voter keeps a replica's command, and has it ordered after that replica has restarted. That costs a renewal of keys, and no vote.

**Cause.** The command stays valid until its author uses the sequence number.

**Fix.** None. Binding the command to the restart nonce fails, because a locked batch can hold it before the next nonce is certified.
A command at every start would use the sequence number, but add an entry per restart, and the liar could still be first.

**Tests.** `LyingMemberCommandTest.replayedCommandOfAnEndedProcessCausesNoEpoch`, expected to fail. The replay causes one epoch, after which the author still completes a quorum.
