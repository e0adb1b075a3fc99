# `receipt verify` accepted a genuine file with a forged one appended

An independent, model-run reading of the verifiers suspected it, and a test confirmed it.

Trailing bytes are the receipt of a region's addition, which a region of the genesis does not need. They were decoded, and never verified. `Issuer` rejects them, for evidence too. No release writes such a file.

Test: `BankCommandsTest.rejectsReceiptWithAppendedFile`.
