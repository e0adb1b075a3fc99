# The resend index's name depended on the locale

**Found by** an independent, model-run reading of the code.

**Symptom.** A shell in `fa_IR` and a gateway used different files.

**Cause.** The bank's ID was formatted with the locale's digits.

**Fix.** The name has ASCII digits.

**Cost.** Such a machine runs `kestrel bank migrate` again, and refuses possible resends until then.

**Test.** `ClientProfileTest.namesTheResendIndexEquallyInEveryLocale`.
