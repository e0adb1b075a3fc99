# The directory and the ledger stream

## Reading the directory

**Problem.** Of 39 public ISO 20022 samples, 32 name banks without a ledger account. Something has to map a BIC to an account, and a wrong answer pays the wrong bank.

| option | result |
| --- | --- |
| A file that the operators distribute | Banks could hold different versions, and no audit would cover it. |
| One signed look-up per identifier | Each message would wait for a current read, which takes as long as a transfer. |
| Read the whole directory in signed pages, and keep it (chosen) | An unchanged directory costs one empty page. A caller can route any number of messages by one read. |

Each page names the directory's revision, so a change between two pages restarts the read. The limit of 65,536 identifiers and accounts bounds a read to about 64 pages.

## Resuming the stream

**Problem.** Loading the ledger into a database took one feed per bank, and gave each transfer twice.

A separate position file cannot be written atomically with the output, so a crash would repeat or lose lines. Each line therefore carries its own cursor, and the output is the only state.
The cursor includes the ID of the network that ordered the entry, which lets the follower detect a [recovery](network-recovery.md) offline.

The follower polls for the ledger's head, so a line is about two current reads late. Its throughput has not been measured. A test resumes after a torn line; none kills the process under load.
