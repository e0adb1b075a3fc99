package io.kestrel.core.health;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;

/**
 * What a replica sends to each member of its cluster once a second.
 *
 * @param impairment the worst that the sender has recently had
 * @param lostNanos the time that the sender has recently lost; see {@link SpeedComparison}
 * @param sendNanos the sender's monotonic time
 * @param echoNanos the receiver's last {@code sendNanos} plus the time since its arrival, or 0
 * @param receiverLags whether the receiver's last report was seconds behind the sender
 * @param lossPerMillion the packet loss from the sender to the receiver
 * @param cpuPressurePercent the sender's wait for a core, in percent of its time on one
 */
record HealthReport(
    Diagnosis diagnosis,
    Impairment impairment,
    long lostNanos,
    Progress progress,
    long sendNanos,
    long echoNanos,
    boolean receiverLags,
    long lossPerMillion,
    long cpuPressurePercent)
    implements Encodable {
  static HealthReport decode(ByteReader reader) {
    return new HealthReport(
        Diagnosis.decode(reader),
        reader.readEnum(Impairment.values()),
        reader.readNonNegativeLong("lostNanos"),
        Progress.decode(reader),
        reader.readLong(),
        reader.readLong(),
        reader.readBoolean(),
        reader.readNonNegativeLong("lossPerMillion"),
        reader.readNonNegativeLong("cpuPressurePercent"));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(diagnosis).writeEnum(impairment).writeLong(lostNanos).write(progress);
    writer.writeLong(sendNanos).writeLong(echoNanos);
    writer.writeBoolean(receiverLags).writeLong(lossPerMillion).writeLong(cpuPressurePercent);
  }
}
