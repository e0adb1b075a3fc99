package io.kestrel.client;

import io.kestrel.client.state.ClientState;
import io.kestrel.client.state.ClientStateStore;
import io.kestrel.protocol.codec.ByteReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Keeps only the encoded state, as an application's database would. */
final class CustomStore implements ClientStateStore {
  private byte @Nullable [] bytes;
  boolean isFailing;

  @Override
  public @Nullable ClientState load() {
    return bytes == null ? null : ByteReader.decode(bytes, ClientState::decode);
  }

  @Override
  public void save(ClientState state) throws IOException {
    if (isFailing) {
      throw new IOException("the database is down");
    }
    bytes = state.toBytes();
  }
}
