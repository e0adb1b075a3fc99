# A zero-padded UUID was paid again without its hyphens

An independent, model-run test of the clients found it: the 32 digits were read as the number 4711.

They are an error, like every other UUID without hyphens that starts with a digit. An alias would have tied the UUID to the ordinary ID 4711, and changed the salt of recorded hashes.

Cost: a file that was paid in this spelling must lose its leading zeros, which keeps its IDs. The message says so, since adding the hyphens would pay it again.

Test: `CsvReaderTest.rejectsIdThatSpreadsheetsRewrite`.
