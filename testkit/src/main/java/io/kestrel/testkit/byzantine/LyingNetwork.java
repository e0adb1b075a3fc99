package io.kestrel.testkit.byzantine;

import io.kestrel.consensus.message.AgreementMessage;
import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.core.runtime.ForwardingListener;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.NetworkListener;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A network that passes everything through until its behavior is switched on. */
abstract class LyingNetwork implements Network {
  private final Network delegate;
  private final BooleanSupplier isActive;

  LyingNetwork(Network delegate, BooleanSupplier isActive) {
    this.delegate = delegate;
    this.isActive = isActive;
  }

  /** Returns the messages that {@code peer} gets instead of {@code message}. */
  abstract List<byte[]> rewriteMessage(PublicKey peer, Topic topic, byte[] message);

  /** Returns the messages that the replica gets instead of {@code message} from {@code peer}. */
  List<byte[]> rewriteReceivedMessage(PublicKey peer, Topic topic, byte[] message) {
    return List.of(message);
  }

  /** Sends {@code message} without rewriting it. */
  final void sendDirectly(PublicKey peer, Topic topic, byte[] message) {
    delegate.send(peer, topic, message);
  }

  @Override
  public final void start(NetworkListener listener) {
    delegate.start(
        new ForwardingListener(listener) {
          @Override
          public void onMessage(PublicKey peer, Topic topic, byte[] message) {
            if (isActive.getAsBoolean()) {
              rewriteReceivedMessage(peer, topic, message)
                  .forEach(rewritten -> listener.onMessage(peer, topic, rewritten));
            } else {
              listener.onMessage(peer, topic, message);
            }
          }
        });
  }

  @Override
  public final void send(PublicKey peer, Topic topic, byte[] message) {
    if (isActive.getAsBoolean()) {
      rewriteMessage(peer, topic, message).forEach(lie -> delegate.send(peer, topic, lie));
    } else {
      delegate.send(peer, topic, message);
    }
  }

  @Override
  public final void connectToSeed(String address) {
    delegate.connectToSeed(address);
  }

  /** Returns null unless {@code topic} is that of local agreement. */
  static @Nullable AgreementMessage decodeAgreement(Topic topic, byte[] message) {
    return topic == Topic.AGREEMENT ? ByteReader.decode(message, AgreementMessage::decode) : null;
  }

  /** Returns null unless {@code topic} is that of the batch exchange. */
  static @Nullable ExchangeMessage decodeExchange(Topic topic, byte[] message) {
    return topic == Topic.EXCHANGE ? ByteReader.decode(message, ExchangeMessage::decode) : null;
  }
}
