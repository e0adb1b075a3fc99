package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.kestrel.client.message.DecryptionKeys;
import io.kestrel.client.message.Inbox;
import io.kestrel.client.message.InboxItem;
import io.kestrel.client.message.Messenger;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.paymentfiles.iso20022.MessageElement;
import io.kestrel.paymentfiles.iso20022.MessageKind;
import io.kestrel.paymentfiles.iso20022.MessageParser;
import io.kestrel.paymentfiles.iso20022.MessageType;
import io.kestrel.paymentfiles.iso20022.Notice;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import io.kestrel.support.InputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.xml.sax.SAXException;

/**
 * Compares the ISO 20022 message of an inbox item with its entry. A sender signs what it likes, so
 * its signature does not show that they agree.
 */
public final class DeliveredMessage implements MessageParser.Listener {
  private final FollowUpParser followUpParser = new FollowUpParser();
  private @Nullable MessageKind kind;
  private @Nullable MessageElement header;
  private @Nullable MessageElement group;
  private @Nullable MessageElement transaction;

  private DeliveredMessage() {}

  /** Opens the inbox of a profile, with the decryption keys beside it and this class's check. */
  public static Inbox openInbox(ProfileConnection connection, Messenger messenger) {
    return new Inbox(
        connection.getBank(),
        messenger,
        DecryptionKeys.createForProfile(connection.getProfile().file()),
        DeliveredMessage::matchesEntry);
  }

  /** The content check of an {@link Inbox}. */
  public static boolean matchesEntry(InboxItem item) {
    byte[] content = requireNonNull(item.content());
    try {
      // The view decodes the content as UTF-8, so the check must read the same text.
      UTF_8.newDecoder().decode(ByteBuffer.wrap(content));
      return item.kind() == InboxItem.Kind.NOTICE
          ? Notice.findInDocument(content) != null
          : parseContent(content).matchesTransfer(item);
    } catch (IOException | SAXException | IllegalArgumentException | InputException _) {
      return false;
    }
  }

  /** Returns the reason code of a pacs.002 that has passed {@link #matchesEntry}, or "". */
  static String findReasonCode(byte[] content) {
    try {
      DeliveredMessage message = parseContent(content);
      return Stream.concat(Stream.ofNullable(message.transaction), Stream.ofNullable(message.group))
          .map(record -> record.getText("StsRsnInf", "Rsn", "Cd"))
          .filter(code -> !code.isEmpty())
          .findFirst()
          .orElse("");
    } catch (IOException | SAXException exception) {
      throw new IllegalStateException("a checked message is invalid", exception);
    }
  }

  private static DeliveredMessage parseContent(byte[] content) throws IOException, SAXException {
    DeliveredMessage message = new DeliveredMessage();
    new MessageParser(() -> {}, message).parseInput(new ByteArrayInputStream(content));
    return message;
  }

  private boolean matchesTransfer(InboxItem item) {
    if (kind == null || header == null || transaction == null) {
      return false;
    }
    Transfer recorded = item.getDescribedTransfer();
    if (item.kind() == InboxItem.Kind.PAYMENT || item.kind() == InboxItem.Kind.RESERVATION) {
      return kind.isCreditTransfer()
          && matchesPayment(CreditTransferParser.parseTransaction(header, transaction), recorded);
    }
    if (kind
        != (item.kind() == InboxItem.Kind.RETURN
            ? MessageKind.RETURN
            : MessageKind.STATUS_REPORT)) {
      return false;
    }
    FollowUp followUp = followUpParser.parseTransaction(kind, header, transaction, "");
    return item.kind() == InboxItem.Kind.RETURN
        ? new FollowUp.Amount(recorded.amount(), recorded.currency())
            .equals(followUp.returnedAmount())
        : followUp.code().equals(FollowUp.REJECTION_CODE)
                == (recorded.getKind() == TransferKind.REJECTION)
            && !followUp.ids().hasOtherUetr(requireNonNull(item.reservation()).getTransfer());
  }

  /** A payment of the SDK has no file hash, and a details hash that its bank has chosen. */
  private static boolean matchesPayment(Instruction row, Transfer recorded) {
    return row.transfer().amount() == recorded.amount()
        && row.transfer().currency().equals(recorded.currency())
        && !((Identifiers.Transaction) row.identifiers()).hasOtherUetr(recorded)
        && (recorded.fileHash() == null || FileTag.hasEquivalentDetails(row, recorded));
  }

  @Override
  public void startMessage(MessageType type) {
    kind = type.kind();
  }

  @Override
  public void acceptHeaderField(MessageElement field) {}

  @Override
  public void acceptGroupRecord(MessageElement record) {
    if (record.getName().equals("GrpHdr")) {
      header = record;
    } else {
      followUpParser.addOriginalGroup(record);
      group = record;
    }
  }

  @Override
  public void acceptTransaction(MessageElement element) {
    if (transaction != null) {
      throw new IllegalArgumentException("the message has a further transaction, expected one");
    }
    transaction = element;
  }

  @Override
  public void reportViolation(int line, String message) {
    throw new IllegalArgumentException(message);
  }
}
