# A batch that was cut inside its last detail took its name

**Found by** an independent, model-run reading of the code.

**Symptom.** The complete file then showed the paid row as a conflict, among the unpaid ones.

**Cause.** A detail could end without a line end.

**Fix.** Such a file cannot take a new name. A first version rejected it in the reader, and a test showed that a batch of 0.2.0 then could not be finished.

**Cost.** A new batch needs a line end after a last detail.

**Test.** `EditedFileTest.rejectsABatchThatIsTruncatedInsideItsLastDetail`.
