package io.kestrel.cli;

import java.util.List;

/** A service that adds subcommands to {@code kestrel} while its jar is on the class path. */
public interface CommandProvider {
  List<Class<?>> listCommands();
}
