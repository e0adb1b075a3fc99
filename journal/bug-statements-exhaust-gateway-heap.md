# Concurrent statements of large entries exhaust a gateway's heap (open)

**Found by** an independent, model-run test of the fixes of 0.3.0.

**Symptom.** With a heap of 512 MiB, 128 calls for 4,096 entries of 35 KB end the HTTP dispatcher. The process stays and answers nothing.

**Cause.** `ReadRoutes` limits the number of reads, and each may hold 6 MiB.

**Fix.** Not tried yet: reserve each page's bytes, and exit after an `OutOfMemoryError`.

**Tests.** None yet.
