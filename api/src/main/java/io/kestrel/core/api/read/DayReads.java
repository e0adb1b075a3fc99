package io.kestrel.core.api.read;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.stage.DayHistory;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.GetClosedDay;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.receipt.ClosedDay;
import java.time.LocalDate;

/** Signs the positions of closed days. */
public record DayReads(ExecutedState state, StatementReads statements, ReadSteps steps) {

  public void getClosedDay(Call call, Permissions permissions) {
    permissions.requireAuthenticated();
    GetClosedDay read = call.getFrame().getGetClosedDay();
    long size = Call.requireNonNegative("ledger_size", read.getLedgerSize());
    LocalDate date = LocalDate.ofEpochDay(Integer.toUnsignedLong(read.getEpochDay()));
    if (!ClosedDay.isValidDate(date)) {
      throw new CallException(
          ErrorCode.MALFORMED,
          "epoch_day=%d, expected at most %d"
              .formatted(date.toEpochDay(), ClosedDay.MAX_DATE.toEpochDay()));
    }
    steps.awaitExecution(
        call, size, 0, () -> statements.replySigned(call, requireClosedDay(date, size)));
  }

  private ClosedDay requireClosedDay(LocalDate date, long size) {
    DayHistory days = state.getView().point().dayHistory();
    if (!state.getLedger().getRules().closesDays() || days.isUnrecorded(date.toEpochDay())) {
      throw new CallException(
          ErrorCode.NOT_FOUND,
          "date=%s is not recorded, expected a day that began after rules version 2 was activated; read by position instead"
              .formatted(date));
    }
    long endPosition = days.getFirstPosition(date.toEpochDay() + 1);
    if (endPosition == Entry.NO_POSITION || endPosition > size) {
      throw new CallException(
          ErrorCode.DAY_NOT_CLOSED,
          "date=%s is not closed yet; ask again a few seconds after %sT00:00Z"
              .formatted(date, date.plusDays(1)));
    }
    return new ClosedDay(
        state.getClusterId(),
        state.getEpoch(),
        date,
        days.getFirstPosition(date.toEpochDay()),
        endPosition);
  }
}
