package io.kestrel.testkit.runner;

import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.testkit.history.TransferFields;
import io.kestrel.testkit.network.NetworkPlan;
import io.kestrel.testkit.preload.PreloadSource;
import io.kestrel.testkit.traffic.BankDirectory;
import io.kestrel.testkit.traffic.PreloadedHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** The requests of a preloaded ledger: the funding of every account, then the regions' history. */
final class PreloadRequests implements PreloadSource {
  private static final long LIFETIME_MILLIS = Duration.ofMinutes(1).toMillis();
  private static final int REQUEST_SIZE = PreloadedHistory.TRANSFERS_PER_REQUEST;

  /** The transfers {@code start} to {@code end}, exclusive, of one region. */
  private record Slice(int region, long start, long end, LongFunction<TransferFields> transfers) {}

  private final NetworkPlan plan;
  private final SigningContext signing;
  private final List<Slice> slices = new ArrayList<>();
  private final Map<Integer, PrivateKey> bankKeys = new ConcurrentHashMap<>();

  PreloadRequests(NetworkPlan plan, BankDirectory banks, PreloadedHistory history) {
    this.plan = plan;
    signing = new SigningContext(Ed25519.INSTANCE, plan.getGenesis().getNetworkId());
    for (int region = 0; region < banks.getRegionCount(); region++) {
      int home = region;
      slices.addAll(
          sliceTransfers(home, history.getCount(home), index -> history.getTransfer(home, index)));
    }
    slices.sort(
        Comparator.comparingLong(slice -> history.getTimeMicros(slice.region, slice.start)));
    slices.addAll(
        0,
        sliceTransfers(
            banks.getHomeRegionIndex(banks.getIssuerBankId()),
            banks.getCustomerAccountCount(),
            index -> banks.createFundingTransfer(index + 1)));
  }

  @Override
  public long getRequestCount() {
    return slices.size();
  }

  @Override
  public Request createRequest(long index, long timestampMillis) {
    Slice slice = slices.get((int) index);
    List<TransferFields> transfers =
        LongStream.range(slice.start, slice.end).mapToObj(slice.transfers).toList();
    int bankId = transfers.getFirst().bankId();
    PrivateKey key = bankKeys.computeIfAbsent(bankId, plan.getKeys()::getBankKey);
    return Request.create(
        slice.region,
        bankId,
        0,
        timestampMillis + LIFETIME_MILLIS,
        transfers.stream().map(TransferFields::toTransfer).toList(),
        message -> signing.sign(key, Domain.REQUEST, message));
  }

  private static List<Slice> sliceTransfers(
      int region, long count, LongFunction<TransferFields> transfers) {
    return LongStream.iterate(0, start -> start < count, start -> start + REQUEST_SIZE)
        .mapToObj(
            start -> new Slice(region, start, Math.min(count, start + REQUEST_SIZE), transfers))
        .toList();
  }
}
