package io.kestrel.protocol.command;

import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.OperatorSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A command with the signatures collected so far, at most one per key. */
public record SignedCommand(Command command, List<CommandSignature> signatures)
    implements Encodable {
  /** Those who approve a change of operators, and the new operators. */
  public static final int MAX_SIGNATURE_COUNT = 2 * OperatorSet.MAX_KEY_COUNT;

  /**
   * One operator alone can ask for a dry run without signatures, which then takes at most 80 ms.
   */
  public static final int MAX_UNSIGNED_CHECK_BYTES = 32 << 10;

  public SignedCommand {
    signatures = List.copyOf(signatures);
    long keyCount = signatures.stream().map(CommandSignature::key).distinct().count();
    if (keyCount != signatures.size() || keyCount > MAX_SIGNATURE_COUNT) {
      throw new IllegalArgumentException(
          "command has signatureCount=%d by keyCount=%d, expected one per key and at most %d"
              .formatted(signatures.size(), keyCount, MAX_SIGNATURE_COUNT));
    }
  }

  public static SignedCommand createUnsigned(Command command) {
    return new SignedCommand(command, List.of());
  }

  /** Returns {@code command} with one signature by each of {@code keys}. */
  public static SignedCommand createSigned(
      SigningContext signing, Command command, List<PrivateKey> keys) {
    SignedCommand signed = createUnsigned(command);
    for (PrivateKey key : keys) {
      signed = signed.addSignature(signing, key);
    }
    return signed;
  }

  public static SignedCommand decode(ByteReader reader) {
    return reader.readValidated(
        () ->
            new SignedCommand(
                Command.decode(reader),
                reader.readList(MAX_SIGNATURE_COUNT, CommandSignature::decode)));
  }

  /** Decodes a command as a batch carries it, or throws {@link DecodeException}. */
  public static SignedCommand fromEncodedCommand(EncodedCommand encoded) {
    return ByteReader.decode(encoded.bytes(), SignedCommand::decode);
  }

  public SignedCommand addSignature(SigningContext signing, PrivateKey key) {
    SignatureScheme scheme = signing.scheme();
    return addSignature(signing, scheme.derivePublicKey(key), message -> scheme.sign(key, message));
  }

  /** Returns a copy signed by {@code signer}, which signs with the private key of {@code key}. */
  public SignedCommand addSignature(
      SigningContext signing, PublicKey key, Function<byte[], Signature> signer) {
    return addSignature(
        new CommandSignature(key, signer.apply(signing.getSignedBytes(Domain.COMMAND, command))));
  }

  /** Returns a copy with {@code signature}, which replaces any earlier one by the same key. */
  public SignedCommand addSignature(CommandSignature signature) {
    List<CommandSignature> updated = new ArrayList<>(signatures);
    updated.removeIf(existing -> existing.key().equals(signature.key()));
    updated.add(signature);
    return new SignedCommand(command, updated);
  }

  /** Returns the form that a batch carries, or throws if it exceeds that form's size limit. */
  public EncodedCommand toEncodedCommand() {
    byte[] bytes = toBytes();
    if (bytes.length > EncodedCommand.MAX_SIZE_BYTES) {
      throw new IllegalArgumentException(
          "command has %d bytes, expected at most %d; split its operations over several commands"
              .formatted(bytes.length, EncodedCommand.MAX_SIZE_BYTES));
    }
    return new EncodedCommand(bytes);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(command).writeList(signatures);
  }
}
