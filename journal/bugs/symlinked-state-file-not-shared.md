# A state file behind a symbolic link was not shared

**Found by** an independent, model-run test of the clients on real processes.

**Symptom.** A profile whose `state_file` was a link to another profile's refused an ID that the other had settled.

**Cause.** `StateFile` kept its `.sent` and `.lock` files beside the link, and its first save replaced the link.

**Fix.** It follows the link, also to a file that does not exist yet. The TypeScript client did so already.

**Tests.** `SentIdsTest.sharesItsIdsThroughASymbolicLinkToAFileThatDoesNotExistYet`.
