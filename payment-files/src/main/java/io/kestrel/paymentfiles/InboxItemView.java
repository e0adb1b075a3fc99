package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.client.message.Inbox;
import io.kestrel.client.message.InboxItem;
import io.kestrel.command.view.TransferView;
import io.kestrel.paymentfiles.iso20022.TransactionStatus;
import io.kestrel.protocol.entry.ResultCode;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An inbox item as the gateway and the commands print it.
 *
 * @param status the payment's ISO 20022 status; null for a notice
 * @param reasonCode why a reservation has ended unpaid, or a payment was returned
 */
public record InboxItemView(
    long position,
    int recoveryCount,
    String kind,
    boolean isCredit,
    int otherBankId,
    @Nullable String status,
    @Nullable String reasonCode,
    String messageState,
    @Nullable String xml,
    boolean isKeyRevoked,
    TransferView entry,
    @Nullable TransferView reservation) {
  /** A page of the inbox. */
  public record Page(
      List<InboxItemView> items, long nextPosition, int recoveryCount, @Nullable String warning) {
    public static Page create(Inbox.Page page) {
      return new Page(
          page.items().stream()
              .map(item -> InboxItemView.create(item, page.recoveryCount()))
              .toList(),
          page.nextPosition(),
          page.recoveryCount(),
          page.warning());
    }
  }

  public static InboxItemView create(InboxItem item, int recoveryCount) {
    byte[] content = item.content();
    TransactionStatus status =
        item.kind() == InboxItem.Kind.NOTICE
            ? null
            : TransactionStatus.createRecorded(item.receipt());
    TransferView entry = TransferView.create(item.receipt());
    String statedCode =
        item.kind() == InboxItem.Kind.RETURN
            ? entry.reference()
            : content != null && item.receipt().getResult() == ResultCode.REJECTED
                ? DeliveredMessage.findReasonCode(content)
                : "";
    String reasonCode =
        statedCode.isEmpty() && status != null
            ? status.reasonCode()
            : TransferView.formatReference(statedCode.getBytes(UTF_8));
    return new InboxItemView(
        item.getPosition(),
        recoveryCount,
        item.kind().name().toLowerCase(Locale.ROOT),
        item.isCredit(),
        item.senderBankId(),
        status == null ? null : status.state().getCode(),
        reasonCode.isEmpty() ? null : reasonCode,
        item.messageState().name().toLowerCase(Locale.ROOT),
        content == null ? null : new String(content, UTF_8),
        item.isKeyRevoked(),
        entry,
        item.reservation() == null ? null : TransferView.create(item.reservation()));
  }

  /** The other bank chooses the message's text, so its control characters are replaced. */
  public String formatText() {
    return "position %d: %s %s bank %d%s%s%s, %s, message %s%s%s"
        .formatted(
            position,
            kind,
            kind.equals("status") ? "with" : "from",
            otherBankId,
            status == null ? "" : ", %s %s".formatted(entry.amount(), entry.currency()),
            status == null ? "" : ", " + status,
            reasonCode == null ? "" : " " + reasonCode,
            isCredit ? "credit" : "no credit",
            messageState,
            isKeyRevoked ? ", signed with a revoked key" : "",
            xml == null ? "" : "\n  " + TransferView.formatReference(xml.getBytes(UTF_8)));
  }
}
