package io.kestrel.testkit.simulator;

import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Sha256;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * The keys of an entry by docs/transfer-rules.md, from its decoded fields. It shares no derivation
 * with the replicas' {@code EntryKeys}, so that a checker finds a key which that omits.
 */
final class RecordedKeys {
  private static final long FIRST_LINK_ID_HIGH = 0xff55_4554_524c_4b00L;
  private static final int MAX_LINK_COUNT = 16;
  private static final Set<ResultCode> RESERVATION_END_RESULTS =
      Set.of(ResultCode.OK, ResultCode.REJECTED, ResultCode.EXPIRED);

  private RecordedKeys() {}

  static List<TransferKey> listKeys(TransferEntry entry) {
    Transfer transfer = entry.transfer();
    Action action = transfer.action();
    int bankId = entry.bankId();
    List<TransferKey> keys = new ArrayList<>();
    if (!(action instanceof Action.Expiry
        || action instanceof Action.Leg
        || entry.isCreditCopy())) {
      keys.add(TransferKey.create(bankId, transfer.id()));
    }
    UUID alternateId = transfer.alternateId();
    if (alternateId != null) {
      keys.add(TransferKey.create(bankId, alternateId));
      if (entry.result() == ResultCode.DUPLICATE_ALTERNATE_ID
          && !transfer.hasDerivedId()
          && entry.uetrLinkIndex() < MAX_LINK_COUNT) {
        byte[] hash =
            Sha256.getThreadDigest().digest(new ByteWriter().writeUuid(alternateId).toByteArray());
        keys.add(
            new TransferKey(
                ~bankId, FIRST_LINK_ID_HIGH + entry.uetrLinkIndex(), BigEndian.getLong(hash, 0)));
      }
    }
    if (action instanceof Action.Return returned) {
      keys.add(new TransferKey(~bankId, returned.originalPosition(), returned.returnIndex()));
    }
    if (action instanceof Action.ReservationEnd end
        && RESERVATION_END_RESULTS.contains(entry.result())) {
      keys.add(new TransferKey(-1, end.reservation().position(), -1));
    }
    if (entry.result() == ResultCode.DUPLICATE_ID) {
      keys.removeFirst();
    } else if (entry.result() == ResultCode.DUPLICATE_ALTERNATE_ID
        || entry.result() == ResultCode.RETURN_CONFLICT) {
      keys.remove(1);
    }
    return keys;
  }
}
