package io.kestrel.protocol.entry;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.ReservationRef;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.protocol.transfer.TransferKind;
import io.kestrel.protocol.transfer.UetrLinks;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A transfer with its final result.
 *
 * @param bankId the submitting bank; for an expiry the payer's, and for a leg the debited bank if
 *     it signed
 * @param request present only in the first entry of a request
 * @param networkTimeMillis the network time if the kind {@link TransferKind#usesNetworkTime},
 *     otherwise 0
 * @param failedLegIndex the leg that made a group fail, or {@link #NO_LEG}
 * @param uetrLinkIndex the number of its {@link UetrLinks link} if the entry {@link #addsUetr},
 *     otherwise 0
 */
public record TransferEntry(
    EntryOrigin origin,
    int bankId,
    Transfer transfer,
    ResultCode result,
    TransferLinks links,
    @Nullable RequestSignature request,
    long networkTimeMillis,
    int failedLegIndex,
    int uetrLinkIndex)
    implements Entry {
  public static final int NO_LEG = -1;

  /** Creates the entry of a kind that does not use the network time. */
  public TransferEntry(
      EntryOrigin origin,
      int bankId,
      Transfer transfer,
      ResultCode result,
      TransferLinks links,
      @Nullable RequestSignature request) {
    this(origin, bankId, transfer, result, links, request, 0, NO_LEG);
  }

  /** Creates an entry whose {@code uetrLinkIndex} is 0. */
  public TransferEntry(
      EntryOrigin origin,
      int bankId,
      Transfer transfer,
      ResultCode result,
      TransferLinks links,
      @Nullable RequestSignature request,
      long networkTimeMillis,
      int failedLegIndex) {
    this(origin, bankId, transfer, result, links, request, networkTimeMillis, failedLegIndex, 0);
  }

  static TransferEntry decodeFields(EntryOrigin origin, ByteReader reader) {
    int bankId = reader.readNonNegativeInt("bankId");
    Transfer transfer = Transfer.decode(reader);
    ResultCode result = ResultCode.decode(reader);
    TransferLinks links = TransferLinks.decode(reader, bankId);
    long networkTimeMillis = transfer.getKind().usesNetworkTime() ? reader.readVarLong() : 0;
    int failedLegIndex = transfer.getKind() == TransferKind.GROUP ? reader.readShort() - 1 : NO_LEG;
    int uetrLinkIndex = addsUetr(transfer, result) ? UetrLinks.readLinkIndex(reader) : 0;
    RequestSignature request = RequestSignature.decodeOptional(reader, origin.clusterId(), bankId);
    return new TransferEntry(
        origin,
        bankId,
        transfer,
        result,
        links,
        request,
        networkTimeMillis,
        failedLegIndex,
        uetrLinkIndex);
  }

  public TransferEntry withUetrLinkIndex(int linkIndex) {
    return new TransferEntry(
        origin,
        bankId,
        transfer,
        result,
        links,
        request,
        networkTimeMillis,
        failedLegIndex,
        linkIndex);
  }

  /** Returns whether this is a duplicate that adds a UETR to a recorded alternate ID. */
  public boolean addsUetr() {
    return addsUetr(transfer, result);
  }

  private static boolean addsUetr(Transfer transfer, ResultCode result) {
    return result == ResultCode.DUPLICATE_ALTERNATE_ID && transfer.hasUetr();
  }

  @Override
  public EntryKind getKind() {
    return EntryKind.TRANSFER;
  }

  public TransferKey getKey() {
    return TransferKey.create(bankId, transfer.id());
  }

  /** Returns the key that an earlier entry recorded, if this one is a duplicate; otherwise null. */
  public @Nullable TransferKey findDuplicateKey() {
    int keyIndex = result.getDuplicateKeyIndex();
    return keyIndex == Transfer.NO_KEY ? null : transfer.listKeys(bankId).get(keyIndex);
  }

  /**
   * Returns whether this entry repeats a payment of its batch in the format of Kestrel 0.3.0, for a
   * payee's bank that has not migrated. It is only in the payee's statement and feed, and records
   * no key.
   */
  public boolean isCreditCopy() {
    return result == ResultCode.OK && links.payerAccountDistance() == TransferLinks.UNLINKED;
  }

  /** Returns whether the payee gets this payment by a later {@link #isCreditCopy credit copy}. */
  public boolean hasCreditCopy() {
    return result == ResultCode.OK && links.payeeAccountDistance() == TransferLinks.UNLINKED;
  }

  public BalanceChanges getBalanceChanges() {
    return BalanceChanges.compute(transfer.toBytes(), 0, result).restrictTo(links);
  }

  /** Returns the owner of the payer account if the entry took effect, otherwise {@link #bankId}. */
  public int getPayerBankId() {
    return transfer.getKind().isSubmittedByPayee() ? links.payeeBankId() : bankId;
  }

  /**
   * Returns the owner of the payee account if the entry took effect and has no credit copy,
   * otherwise {@link #bankId}.
   */
  public int getPayeeBankId() {
    return transfer.getKind().isSubmittedByPayee() ? bankId : links.payeeBankId();
  }

  /**
   * Returns where this entry, at {@code position}, takes effect: for a leg at its group's entry, so
   * that no balance includes only some legs.
   */
  public long getEffectivePosition(long position) {
    return transfer.action() instanceof Action.Leg leg ? position - leg.legIndex() - 1 : position;
  }

  /** Returns a commit of {@code amount} of this reservation, whose entry is at {@code position}. */
  public Transfer createCommit(long position, UUID id, long amount) {
    return createAnswer(id, amount, new Action.Commit(createReservationRef(position)));
  }

  /** Returns a rejection of this reservation, whose entry is at {@code position}. */
  public Transfer createRejection(long position, UUID id) {
    return createAnswer(
        id, transfer.amount(), new Action.Rejection(createReservationRef(position)));
  }

  private ReservationRef createReservationRef(long position) {
    if (result != ResultCode.RESERVED) {
      throw new IllegalArgumentException(
          "entry at position=%d has result=%s, expected reserved"
              .formatted(position, result.getName()));
    }
    return new ReservationRef(position, transfer.id(), transfer.amount());
  }

  private Transfer createAnswer(UUID id, long amount, Action action) {
    return new Transfer(
            id,
            transfer.payerAccount(),
            transfer.payeeAccount(),
            amount,
            transfer.currency(),
            transfer.reference())
        .withAction(action);
  }

  /** Returns whether this entry belongs to the statement of {@code account}. */
  public boolean isInStatement(long account) {
    return getAccountDistance(account) != TransferLinks.UNLINKED;
  }

  /**
   * Returns whether this entry belongs to the feed of {@code feedBankId}, which may then read it.
   */
  public boolean isInFeed(int feedBankId) {
    return getBankDistance(feedBankId) != TransferLinks.UNLINKED;
  }

  /**
   * Returns the position before {@code position}, this entry's own, in the statement of {@code
   * account}, or {@link #NO_POSITION}. Requires {@link #isInStatement}.
   */
  public long getPreviousInStatement(long position, long account) {
    return followLink(position, getAccountDistance(account));
  }

  /**
   * Returns the position before {@code position}, this entry's own, in the feed of {@code
   * feedBankId}, or {@link #NO_POSITION}. Requires {@link #isInFeed}.
   */
  public long getPreviousInFeed(long position, int feedBankId) {
    return followLink(position, getBankDistance(feedBankId));
  }

  private long getAccountDistance(long account) {
    if (account == transfer.payerAccount()) {
      return links.payerAccountDistance();
    }
    return account == transfer.payeeAccount()
        ? links.payeeAccountDistance()
        : TransferLinks.UNLINKED;
  }

  private long getBankDistance(int feedBankId) {
    if (feedBankId == bankId) {
      return links.bankDistance();
    }
    return feedBankId == links.payeeBankId() ? links.payeeBankDistance() : TransferLinks.UNLINKED;
  }

  private static long followLink(long position, long distance) {
    if (distance == TransferLinks.UNLINKED) {
      throw new IllegalArgumentException(
          "entry at position=" + position + " is not in the requested statement or feed");
    }
    return position - distance;
  }

  @Override
  public void encode(ByteWriter writer) {
    encodeOutcome(writer);
    if (request == null) {
      writer.writeByte(RequestSignature.ABSENT);
    } else {
      writer.write(request);
    }
  }

  /** Writes everything before {@link #request}. */
  public void encodeOutcome(ByteWriter writer) {
    EntryLayout.writeTransferPrefix(writer, origin, bankId);
    writer.write(transfer).write(result);
    links.encode(writer);
    if (transfer.getKind().usesNetworkTime()) {
      writer.writeVarLong(networkTimeMillis);
    }
    if (transfer.getKind() == TransferKind.GROUP) {
      writer.writeShort(failedLegIndex + 1);
    }
    if (addsUetr()) {
      writer.writeByte(uetrLinkIndex);
    }
  }
}
