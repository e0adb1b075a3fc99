# A file name had the locale's digits

**Found by** an independent, model-run test of the operators' tools, by reading.

**Symptom.** Under `ar_EG` or `fa_IR`, a shell and a gateway used different names for the resend index. Numbers in the output had those digits too.

**Cause.** `String.formatted` uses the default locale.

**Fix.** The program formats with the root locale.

**Cost.** Under such a locale, `bank migrate` must run again.

**Test.** `HostEnvironmentTest.formatsNumbersWithAsciiDigitsInAnyLocale`.
