# `bank accounts --json` printed large account numbers as numbers

An independent, model-run test of the bank's commands found it: a reader with doubles rounds 9007199254740993 to another account.

The row lacked the serializer that every other view of an account has.

Test: `BankAdministrationTest.listsLargeAccountNumberAsString`.
