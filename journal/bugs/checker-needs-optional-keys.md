# The independent checker crashed on a workload without a name

**Found by** a model-run repetition of a workload from `workloads/failures/`.

**Symptom.** `bin/check-run` ended with a traceback and exit code 1, which means a violation, for any file without `name` or `duration_s`. Without `warmup_s`, it did not check the warm-up for stalls.

**Cause.** It did not apply the documented defaults of those keys.

**Fix.** It applies them when it reads the file. There is no cost.

**Test.** `test_applies_the_defaults_of_a_workload_file` in `checker/tests/test_promises.py`.
