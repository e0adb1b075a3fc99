# The result of payments.002 replaced that of payments.001

An independent, model-run test of the bank's commands found it.

The default name dropped any extension. It drops only `.csv` and `.xml`. Cost: the result of `payments.txt` is `payments.txt.result.csv`.

Test: `EditedFileTest.givesEachFileItsOwnResult`.
