package io.kestrel.client;

import com.google.protobuf.ByteString;
import io.kestrel.protocol.api.OperatorStatus;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.command.RulesReport;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.evidence.Accusation;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.receipt.FrameBytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one voter says about itself. Nothing in it is verified.
 *
 * @param status null if the voter did not answer
 * @param problem why it did not answer; empty if it did
 */
public record ReplicaReport(Member member, @Nullable OperatorStatus status, String problem) {
  /**
   * Returns the voter's report of the rules that it can execute, or null unless it has signed one.
   */
  public @Nullable RulesReport findRulesReport(SigningContext signing) {
    if (status == null) {
      return null;
    }
    try {
      RulesReport report = FrameBytes.decode(status.getRulesReport(), RulesReport::decode);
      return report.identityKey().equals(member.identityKey()) && report.isValid(signing)
          ? report
          : null;
    } catch (DecodeException exception) {
      return null;
    }
  }

  /** Returns the voter's accusations, without any that is malformed. */
  public List<Accusation> listAccusations() {
    List<Accusation> accusations = new ArrayList<>();
    for (ByteString bytes : status == null ? List.<ByteString>of() : status.getAccusationsList()) {
      try {
        accusations.add(FrameBytes.decode(bytes, Accusation::decode));
      } catch (DecodeException exception) {
        // A lying voter must not make the other voters' reports unreadable.
      }
    }
    return accusations;
  }
}
