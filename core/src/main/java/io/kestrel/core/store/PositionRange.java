package io.kestrel.core.store;

import io.kestrel.protocol.command.IdRun;

/** The ledger positions from {@code start} up to, but not including, {@code end}. */
public record PositionRange(long start, long end) {
  public static PositionRange fromRun(IdRun run) {
    return new PositionRange(run.start(), run.end());
  }
}
