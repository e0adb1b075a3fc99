# A mistyped currency was recorded if the limit was 0

An independent, model-run test of the bank's commands found it, with `bank limit` and `bank open-account` for EUT.

Only the parsing of an amount checked the code, and 0 and `unlimited` skip it. Both commands check it first. `bank limit` accepts any code that one of the bank's accounts has, so that its use can be stopped.

Test: `BankAdministrationTest.rejectsUnknownCurrencyWithAnyLimit`.
