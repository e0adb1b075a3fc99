# A follower's padded bundles exhausted its peers' heaps

**Found by** an independent, model-run test with a lying replica.

**How it showed.** Each bundle had one valid request and 5 MB of requests of an unknown bank. A receiver ran out of memory after 4 s.

**Cause.** A `Request` is a view of the message that it came in. The pool's quotas counted the request, which retained the message.

**Fix.** The pool copies a request out of its message when it admits it, from a bundle or from a proposal.

**Cost.** One copy of each request from a peer. Not measured.

**Test.** `RequestPoolTest.requestOfAPeerRetainsNoOtherPartOfItsBundle`.
