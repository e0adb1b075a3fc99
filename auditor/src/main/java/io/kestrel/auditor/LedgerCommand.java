package io.kestrel.auditor;

import picocli.CommandLine.Command;

/** {@code kestrel ledger}. */
@Command(
    name = "ledger",
    description = "Read the ledger from a replica's disk, or follow the live one.",
    subcommands = {ExportCommand.class, FollowCommand.class, IndexCommand.class},
    footer = "%nExample:%n  " + ExportCommand.EXAMPLE)
public final class LedgerCommand {}
