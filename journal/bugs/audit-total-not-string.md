# `audit --json` printed totals from 2⁵³ on as JSON numbers

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A reader with 64-bit floats rounds such an `issued_amount`.

**Cause.** The totals had the default serializer.

**Fix.** They are strings from 2⁵³ on, like account numbers. Smaller ones stay numbers, for existing readers.

**Cost.** A reader must accept both types.

**Test.** `AuditReportTest`.
