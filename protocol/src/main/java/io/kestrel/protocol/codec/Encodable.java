package io.kestrel.protocol.codec;

/** A value with exactly one binary encoding, so that equal values have equal hashes. */
public interface Encodable {
  void encode(ByteWriter writer);

  default byte[] toBytes() {
    return ByteWriter.encodeValue(this);
  }
}
