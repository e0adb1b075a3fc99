package io.kestrel.client;

import io.kestrel.client.internal.read.RangeReceipt;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.ResultCode;

/** The receipt of a recorded command. */
public final class CommandReceipt extends EntryReceipt {
  CommandReceipt(RangeReceipt proof, int index) {
    super(proof, index);
  }

  @Override
  public CommandEntry getEntry() {
    return (CommandEntry) super.getEntry();
  }

  /** Returns OK if the command took effect, otherwise why it changed nothing. */
  public ResultCode getResult() {
    return getEntry().result();
  }
}
