package io.kestrel.auditor;

import picocli.CommandLine.Command;

/** {@code kestrel ledger}. */
@Command(
    name = "ledger",
    description = "Read the ledger from a replica's disk.",
    subcommands = {ExportCommand.class, IndexCommand.class},
    footer = "%nExample:%n  " + ExportCommand.EXAMPLE)
public final class LedgerCommand {}
