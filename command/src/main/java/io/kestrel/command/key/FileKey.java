package io.kestrel.command.key;

import io.kestrel.client.Signer;
import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PrivateKey;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;

/** A key in a PEM file. */
public record FileKey(Path file) implements KeyLocation {
  @Override
  public Signer openSigner() throws IOException {
    return Signer.create(KeyFiles.readPrivateKey(file));
  }

  @Override
  public void generateKey() throws IOException {
    KeyFiles.writePrivateKey(file, PrivateKey.generate(new SecureRandom()));
  }

  @Override
  public String toString() {
    return file.toString();
  }
}
