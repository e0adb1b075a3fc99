package io.kestrel.testkit.simulator;

import com.google.protobuf.ByteString;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ConfirmProgress;
import io.kestrel.protocol.api.FindTransfers;
import io.kestrel.protocol.api.GetBalance;
import io.kestrel.protocol.api.GetCheckpoint;
import io.kestrel.protocol.api.GetEntries;
import io.kestrel.protocol.api.GetLinkedEntries;
import io.kestrel.protocol.api.GetMembership;
import io.kestrel.protocol.api.ScanFeed;
import io.kestrel.protocol.api.SubmitCommand;
import io.kestrel.protocol.api.Subscribe;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.receipt.FrameBytes;
import java.util.UUID;
import java.util.function.UnaryOperator;

/** Builds the calls that the protocol tests make. */
final class Calls {
  private Calls() {}

  static ClientFrame.Builder getCheckpoint() {
    return ClientFrame.newBuilder().setGetCheckpoint(GetCheckpoint.getDefaultInstance());
  }

  static ClientFrame.Builder getEntries(long firstPosition, int count) {
    return ClientFrame.newBuilder()
        .setGetEntries(GetEntries.newBuilder().setFirstPosition(firstPosition).setCount(count));
  }

  static ClientFrame.Builder getBalance(long accountId, long ledgerSize) {
    return ClientFrame.newBuilder()
        .setGetBalance(GetBalance.newBuilder().setAccountId(accountId).setLedgerSize(ledgerSize));
  }

  static ClientFrame.Builder getLinkedEntries(UnaryOperator<GetLinkedEntries.Builder> setFields) {
    return ClientFrame.newBuilder()
        .setGetLinkedEntries(setFields.apply(GetLinkedEntries.newBuilder()));
  }

  static ClientFrame.Builder scanFeed(int bankId, long firstPosition, int count) {
    return ClientFrame.newBuilder()
        .setScanFeed(
            ScanFeed.newBuilder()
                .setBankId(bankId)
                .setFirstPosition(firstPosition)
                .setCount(count));
  }

  static ClientFrame.Builder findTransfer(int bankId, UUID id, long absentBeforeMillis) {
    ByteString bytes =
        FrameBytes.encode(
            writer ->
                writer
                    .writeLong(id.getMostSignificantBits())
                    .writeLong(id.getLeastSignificantBits()));
    return ClientFrame.newBuilder()
        .setFindTransfers(
            FindTransfers.newBuilder()
                .setBankId(bankId)
                .addTransferIds(bytes)
                .setAbsentBeforeMillis(absentBeforeMillis));
  }

  static ClientFrame.Builder subscribeToFeed(int bankId) {
    return ClientFrame.newBuilder().setSubscribe(Subscribe.newBuilder().setBankId(bankId));
  }

  static ClientFrame.Builder confirmProgress() {
    return ClientFrame.newBuilder()
        .setConfirmProgress(ConfirmProgress.newBuilder().setNonce(FrameBytes.encode(Hash.ZERO)));
  }

  static ClientFrame.Builder getMembership() {
    return ClientFrame.newBuilder().setGetMembership(GetMembership.getDefaultInstance());
  }

  static ClientFrame.Builder submitCommand(SignedCommand command, boolean dryRun) {
    return ClientFrame.newBuilder()
        .setSubmitCommand(
            SubmitCommand.newBuilder().setCommand(FrameBytes.encode(command)).setDryRun(dryRun));
  }
}
