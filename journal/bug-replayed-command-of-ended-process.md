# A lying voter can replay the command of an ended process (open)

**Found by** a model-run analysis of [key replacement](activating-a-configuration.md). It was not reproduced.

**Symptom.** The voter keeps a replica's command, and has it ordered after that replica has restarted. That costs a renewal of keys, and no vote.

**Cause.** The command stays valid until its author uses the sequence number.

**Fix.** Not tried again. Binding the command to the restart nonce fails, because a locked batch can hold it before the next nonce is certified.

**Tests.** None.
