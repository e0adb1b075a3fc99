package io.kestrel.paymentfiles.iso20022;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.command.CommandFailure;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.ReservationRef;
import io.kestrel.protocol.transfer.Transfer;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class BookedEntryTest {
  @Test
  void repeatsTheReadOfAReservationOnlyWhileItIsThrottled() {
    Transfer commit =
        new Transfer(new UUID(1, 2), 100, 200, 5, "EUR", new byte[0])
            .withAction(new Action.Commit(new ReservationRef(7, new UUID(3, 4), 5)));
    Iterator<ErrorCode> codes = List.of(ErrorCode.QUOTA_EXCEEDED, ErrorCode.NOT_FOUND).iterator();

    assertThatThrownBy(
            () ->
                BookedEntry.readReservations(
                    List.of(new BookedEntry(8, 0, 1, commit, null)),
                    _ -> {
                      ErrorCode code = codes.next();
                      throw new CommandFailure(
                          code.name(), new KestrelException(Failures.create(code, "test")));
                    }))
        .hasMessage("NOT_FOUND");
  }
}
