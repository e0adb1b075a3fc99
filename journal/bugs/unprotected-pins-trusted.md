# Any `pins.txt` beside the genesis was trusted

**Found by** an independent, model-run review of the manual's warnings.

**Symptom.** In a shared directory such as `/tmp`, another user could add the file, and so make `receipt verify` accept a forged receipt.

**Cause.** Only the manual said to protect the directory.

**Fix.** The file is refused if any user can write it but not the genesis, or if it is in a directory that any user can write and has another owner than the genesis. In a directory without the sticky bit, whoever can add it can replace the genesis too.

**Cost.** None.

**Test.** `MemberCommandsTest`, for the permissions. The case of another owner needs a second user, and has no test.
