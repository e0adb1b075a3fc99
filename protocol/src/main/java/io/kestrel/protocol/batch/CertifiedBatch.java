package io.kestrel.protocol.batch;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.membership.SignatureSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A batch with a certificate, which its receiver has yet to verify. */
public record CertifiedBatch(Certificate certificate, Batch batch) implements Encodable {
  /** Stands for the certificate of a batch that a hash or a snapshot has proved. */
  private static final Certificate NO_CERTIFICATE =
      new Certificate(Integer.MAX_VALUE, new SignatureSet(List.of()));

  /** Returns {@code batch} with {@code certificate}, or marked as having none if that is null. */
  public static CertifiedBatch create(@Nullable Certificate certificate, Batch batch) {
    return new CertifiedBatch(Objects.requireNonNullElse(certificate, NO_CERTIFICATE), batch);
  }

  public static CertifiedBatch decode(ByteReader reader) {
    return new CertifiedBatch(Certificate.decode(reader), Batch.decode(reader));
  }

  public @Nullable Certificate findCertificate() {
    return certificate.equals(NO_CERTIFICATE) ? null : certificate;
  }

  public BatchHeader getHeader() {
    return batch.getHeader();
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(certificate).write(batch);
  }
}
