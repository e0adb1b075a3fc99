package io.kestrel.protocol.membership;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.SigningContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Signatures of one configuration's voters on one message, in ascending voter order. */
public record SignatureSet(List<VoterSignature> signatures) implements Encodable {
  public SignatureSet {
    signatures = List.copyOf(signatures);
  }

  public static SignatureSet createSorted(Collection<VoterSignature> signatures) {
    List<VoterSignature> sorted = new ArrayList<>(signatures);
    sorted.sort(Comparator.comparingInt(VoterSignature::voterIndex));
    return new SignatureSet(sorted);
  }

  public static SignatureSet decode(ByteReader reader) {
    return new SignatureSet(reader.readList(Configuration.MAX_VOTER_COUNT, VoterSignature::decode));
  }

  /**
   * Checks that at least {@code threshold} distinct voters of {@code configuration} signed {@code
   * message}, and that the set holds no other signature.
   *
   * @throws VerificationException if not
   */
  public void verify(
      SigningContext signing,
      Configuration configuration,
      int threshold,
      Domain domain,
      Encodable message) {
    if (signatures.size() < threshold) {
      throw new VerificationException(
          "%s has signatureCount=%d, expected at least %d for clusterId=%d epoch=%d"
              .formatted(
                  domain,
                  signatures.size(),
                  threshold,
                  configuration.clusterId(),
                  configuration.epoch()));
    }
    int previousIndex = -1;
    for (VoterSignature signature : signatures) {
      if (signature.voterIndex() <= previousIndex
          || !configuration.isValidSignature(signing, domain, message, signature)) {
        throw new VerificationException(
            "%s signature of voterIndex=%d is repeated, out of order or invalid for clusterId=%d epoch=%d"
                .formatted(
                    domain,
                    signature.voterIndex(),
                    configuration.clusterId(),
                    configuration.epoch()));
      }
      previousIndex = signature.voterIndex();
    }
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeList(signatures);
  }
}
