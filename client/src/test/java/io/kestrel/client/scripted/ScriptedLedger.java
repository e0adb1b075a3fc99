package io.kestrel.client.scripted;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.RequestSignature;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.entry.TransferLinks;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MerkleNodeSource;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.receipt.BalanceStatement;
import io.kestrel.protocol.receipt.ProvenRange;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A ledger in memory, in which every transfer settles. Account 100 b + i belongs to bank b. */
public final class ScriptedLedger implements MerkleNodeSource {
  private static final int ACCOUNTS_PER_BANK = 100;

  private final List<byte[]> entries = new ArrayList<>();
  private final MerkleFrontier frontier = new MerkleFrontier();
  private final Map<List<Long>, Hash> nodes = new HashMap<>();
  private final Map<TransferKey, Long> positions = new HashMap<>();
  private final Map<Long, Long> lastAccountPositions = new HashMap<>();
  private final Map<Integer, Long> lastBankPositions = new HashMap<>();
  private final List<Long> topologyPositions = new ArrayList<>();

  public static int getOwner(long accountId) {
    return (int) (accountId / ACCOUNTS_PER_BANK);
  }

  public long getSize() {
    return entries.size();
  }

  public @Nullable Long findPosition(TransferKey key) {
    return positions.get(key);
  }

  long getLastBankPosition(int bankId) {
    return lastBankPositions.getOrDefault(bankId, Entry.NO_POSITION);
  }

  List<Long> getTopologyPositions() {
    return topologyPositions;
  }

  Entry getEntry(long position) {
    return Entry.fromBytes(entries.get((int) position));
  }

  /** Records the transfer unless its ID is recorded, and returns the ID's position. */
  public long recordTransfer(int bankId, Transfer transfer) {
    return recordTransfer(bankId, transfer, null);
  }

  /** Does the same for the first entry of {@code request}. */
  public long recordTransfer(int bankId, Transfer transfer, @Nullable RequestSignature request) {
    TransferKey key = TransferKey.create(bankId, transfer.id());
    Long known = positions.putIfAbsent(key, getSize());
    if (known != null) {
      return known;
    }
    int payeeBankId = getOwner(transfer.payeeAccount());
    TransferLinks links =
        new TransferLinks(
            link(lastAccountPositions, transfer.payerAccount()),
            link(lastAccountPositions, transfer.payeeAccount()),
            link(lastBankPositions, bankId),
            payeeBankId == bankId ? TransferLinks.UNLINKED : link(lastBankPositions, payeeBankId),
            payeeBankId);
    return append(
        new TransferEntry(
            new EntryOrigin(0, 0, 0), bankId, transfer, ResultCode.OK, links, request));
  }

  private <K> long link(Map<K, Long> lastPositions, K list) {
    return getSize()
        - Objects.requireNonNullElse(lastPositions.put(list, getSize()), Entry.NO_POSITION);
  }

  long append(Entry entry) {
    if (entry instanceof TopologyEntry) {
      topologyPositions.add(getSize());
    }
    byte[] bytes = entry.toBytes();
    entries.add(bytes);
    frontier.append(
        bytes,
        0,
        bytes.length,
        (level, index, buffer, offset) ->
            nodes.put(List.of((long) level, index), Hash.copyFrom(buffer, offset)));
    return getSize() - 1;
  }

  BalanceStatement computeBalance(Configuration configuration, long accountId, long size) {
    long balance = 0;
    long lastPosition = Entry.NO_POSITION;
    for (long position = 0; position < size; position++) {
      if (getEntry(position) instanceof TransferEntry entry && entry.isInStatement(accountId)) {
        Transfer transfer = entry.transfer();
        balance += transfer.payerAccount() == accountId ? -transfer.amount() : transfer.amount();
        lastPosition = position;
      }
    }
    return new BalanceStatement(
        configuration.clusterId(),
        configuration.epoch(),
        size,
        accountId,
        "EUR",
        balance,
        lastPosition);
  }

  ProvenRange proveRange(long firstPosition, int count, long size) {
    return new ProvenRange(
        firstPosition,
        entries.subList((int) firstPosition, (int) firstPosition + count),
        MerkleProof.createRangeProof(this, firstPosition, count, size));
  }

  @Override
  public Hash getNode(int level, long index) {
    return requireNonNull(nodes.get(List.of((long) level, index)));
  }
}
