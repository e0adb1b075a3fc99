package io.kestrel.tools;

import io.kestrel.cli.CommandProvider;
import io.kestrel.tools.local.BenchCommand;
import io.kestrel.tools.local.BenchHostCommand;
import io.kestrel.tools.local.BenchMergeCommand;
import io.kestrel.tools.local.DemoCommand;
import io.kestrel.tools.local.DevCommand;
import io.kestrel.tools.simulate.SimulateCommand;
import java.util.List;

/** The launcher puts this module on the class path for these commands alone. */
public final class ToolCommands implements CommandProvider {
  @Override
  public List<Class<?>> listCommands() {
    return List.of(
        DemoCommand.class,
        DevCommand.class,
        BenchCommand.class,
        BenchHostCommand.class,
        BenchMergeCommand.class,
        SimulateCommand.class);
  }
}
