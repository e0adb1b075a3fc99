package io.kestrel.command.view;

import io.kestrel.client.GroupProposal;
import io.kestrel.client.GroupStatus;
import io.kestrel.client.Verified;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The state of a group as commands print it. {@code entry} is null unless it settled or failed. */
public record GroupStatusView(
    String state,
    GroupView group,
    @Nullable TransferView entry,
    long ledgerSize,
    boolean stale,
    long ageMs) {
  public static GroupStatusView create(GroupProposal proposal, Verified<GroupStatus> answer) {
    return new GroupStatusView(
        answer.value().state().name().toLowerCase(Locale.ROOT),
        GroupView.create(proposal),
        answer.value().receipt().map(TransferView::create).orElse(null),
        answer.checkpoint().size(),
        answer.freshness().isStale(),
        answer.freshness().age().toMillis());
  }

  public String formatText() {
    return "Group %s is %s%s"
        .formatted(group.groupId(), state, entry == null ? "" : "\n  " + entry.formatLine());
  }
}
