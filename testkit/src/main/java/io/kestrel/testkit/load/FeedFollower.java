package io.kestrel.testkit.load;

import io.kestrel.client.BankClient;
import io.kestrel.client.Feed;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.ReservationRef;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.history.FeedRecord;
import io.kestrel.testkit.traffic.BankDirectory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Reads one bank's feed, answers as the payee, and records when credits and the commits of its own
 * reservations arrive. Thread-safe.
 */
final class FeedFollower {
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

  private final BankClient bank;
  private final BankDirectory directory;
  private final Payee payee;
  private final Feed feed;
  private final ArrivalLog credits = new ArrivalLog();
  private final ArrivalLog commits = new ArrivalLog();
  private long nextPosition;
  private boolean isStopped;

  FeedFollower(BankClient bank, BankDirectory directory, Payee payee, long firstPosition) {
    this.bank = bank;
    this.payee = payee;
    this.directory = directory;
    this.feed = bank.openFeed(firstPosition);
    this.nextPosition = firstPosition;
  }

  /** Reads until {@link #stopReading}, also through outages. */
  synchronized void readEntries(RunClock clock) {
    if (isStopped) {
      return;
    }
    var _ =
        feed.readNext()
            .whenComplete(
                (entries, failure) -> {
                  if (failure == null) {
                    processEntries(entries, clock.getMicros());
                    readEntries(clock);
                  } else {
                    RETRY_EXECUTOR.execute(() -> readEntries(clock));
                  }
                });
  }

  int getBankId() {
    return bank.getBankId();
  }

  synchronized boolean hasReached(long position) {
    return nextPosition > position;
  }

  /** Ends the feed and returns its record. Call it once. */
  synchronized FeedRecord stopReading() {
    isStopped = true;
    feed.close();
    return new FeedRecord(getBankId(), credits.buildArrivals(), commits.buildArrivals());
  }

  private synchronized void processEntries(List<TransferReceipt> entries, long timeMicros) {
    if (isStopped) {
      return;
    }
    for (TransferReceipt entry : entries) {
      nextPosition = entry.getPosition() + 1;
      ResultCode result = entry.getResult();
      if (result != ResultCode.OK && result != ResultCode.RESERVED) {
        continue;
      }
      Transfer transfer = entry.getTransfer();
      if (isOwnAccount(transfer.payeeAccount())) {
        if (result == ResultCode.OK) {
          credits.addArrival(entry.getPosition(), timeMicros);
        }
        payee.answerEntry(bank, entry, transfer);
      }
      if (transfer.action() instanceof Action.Commit(ReservationRef reservation)
          && isOwnAccount(transfer.payerAccount())) {
        commits.addArrival(reservation.position(), timeMicros);
      }
    }
  }

  private boolean isOwnAccount(long accountId) {
    return directory.getOwnerBankId(accountId) == getBankId();
  }

  private static final class ArrivalLog {
    private final LongStream.Builder positions = LongStream.builder();
    private final LongStream.Builder receivedMicros = LongStream.builder();

    void addArrival(long position, long timeMicros) {
      positions.add(position);
      receivedMicros.add(timeMicros);
    }

    FeedRecord.Arrivals buildArrivals() {
      return FeedRecord.Arrivals.sortByPosition(
          positions.build().toArray(), receivedMicros.build().toArray());
    }
  }
}
