# A paused process paid an ID that another had refused meanwhile

**Found by** an independent, model-run test of the clients on real processes.

**Symptom.** An application was paused after `submit` had returned. A gateway of its state file refused the same ID in an outage. The application resumed, and paid it, in 4 of 8 pauses.

**Cause.** A submission noted [the latest refusal](stalled-sync-hides-queued-id.md) only when the connection's thread took it from the inbox. A refusal before that counted as older than the submission.

**Fix.** `submit` reads that number itself, as the TypeScript client does. Calls within 1 ms share a read, unless the connection has refused an ID since.
Using the number of the connection's last tick would have kept reads off the caller's thread, but would have cancelled a retry that fails over from a closing gateway.

**Cost.** With a state file, `submit` reads the new records of the `.sent` files up to once a millisecond. A retry within 1 ms of another process's refusal can end as unknown.

**Tests.** `OpenSubmissionTest.doesNotSendAnIdThatAnotherProcessRefusedWhileItWasInTheInbox`.
