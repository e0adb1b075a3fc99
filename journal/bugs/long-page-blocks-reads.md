# One lying voter blocked feeds and the membership history

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A voter answered the request for the newest entries of a list with a longer page of older ones. On half of all connections, `feed`, `--batch` files and
`member history` then failed at their deadline.

**Cause.** [An earlier fix](truncated-member-history.md) required one page to be both the newest and the longest of f + 1, and none was.

**Fix.** The newest page decides, and length only breaks a tie. The membership history follows the links of a short page, so no voter can truncate it.

**Cost.** None.

**Tests.** `ReadTest.olderAndLongerPageOfOneVoterDoesNotBlockTheNewestEntry`.
