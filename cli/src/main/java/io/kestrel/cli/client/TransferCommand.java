package io.kestrel.cli.client;

import picocli.CommandLine.Command;

/** The {@code kestrel transfer} group. */
@Command(
    name = "transfer",
    description = "Submit, look up or cancel a transfer.",
    subcommands = {
      TransferSubmitCommand.class,
      TransferGetCommand.class,
      TransferCancelCommand.class
    })
public final class TransferCommand {}
