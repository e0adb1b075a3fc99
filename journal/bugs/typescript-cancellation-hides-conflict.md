# The TypeScript client reported a conflict's cancellation as saved

**Found by** an independent, model-run test of the clients.

**Symptom.** Cancelling the keys of an unpaid, conflicting payment gave the other payment's receipt as `saved`.

**Cause.** The resolver took the content from the first entry on either path, so it compared the payment with itself.

**Fix.** The content comes from the item or a duplicate, as in Java.

**Cost.** None.

**Test.** "cancelling the keys of a conflict is a conflict, in either order" in `payment-identity.test.ts`.
