package io.kestrel.storage;

import io.kestrel.core.store.EpochKeyStore;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileNames;
import io.kestrel.storage.disk.Frames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One file per key, so that erasing a key overwrites its only copy and touches no other. */
final class FileEpochKeyStore implements EpochKeyStore {
  private static final String SUFFIX = ".key";
  private static final int VERSION = 1;

  private record StoredKey(long sequence, PrivateKey privateKey) {}

  private final Directory directory;
  private final SignatureScheme scheme;

  /** Oldest first. Replaced as a whole, so that signing never waits for a write. */
  private volatile Map<PublicKey, StoredKey> keys;

  /**
   * Files that a later start may read again. Their epoch is unknown, so any erasure includes them.
   */
  private final List<Long> unreadableSequences = new ArrayList<>();

  private long nextSequence;

  FileEpochKeyStore(Directory directory, SignatureScheme scheme) {
    this.directory = directory;
    this.scheme = scheme;
    Map<PublicKey, StoredKey> loadedKeys = new LinkedHashMap<>();
    for (long sequence : FileNames.listNumbers(directory, SUFFIX)) {
      PrivateKey privateKey = recoverKey(sequence);
      if (privateKey != null) {
        loadedKeys.put(scheme.derivePublicKey(privateKey), new StoredKey(sequence, privateKey));
      } else if (!unreadableSequences.contains(sequence)) {
        // A torn or damaged file may still reveal most of a key.
        eraseFile(sequence);
      }
      nextSequence = sequence + 1;
    }
    directory.sync();
    keys = loadedKeys;
  }

  /** Returns the public keys of the intact files, without changing any file. */
  static Set<PublicKey> scanPublicKeys(Directory directory, SignatureScheme scheme) {
    Set<PublicKey> publicKeys = new HashSet<>();
    for (long sequence : FileNames.listNumbers(directory, SUFFIX)) {
      try (DiskFile file = directory.openForReading(getFileName(sequence))) {
        PrivateKey key = file == null ? null : readKey(file, sequence);
        if (key != null) {
          publicKeys.add(scheme.derivePublicKey(key));
        }
      }
    }
    return publicKeys;
  }

  @Override
  public @Nullable PrivateKey findPrivateKey(PublicKey publicKey) {
    StoredKey key = keys.get(publicKey);
    return key == null ? null : key.privateKey();
  }

  @Override
  public List<PublicKey> listPublicKeys() {
    return List.copyOf(keys.keySet());
  }

  @Override
  public synchronized void add(List<PrivateKey> privateKeys) {
    Map<PublicKey, StoredKey> newKeys = new LinkedHashMap<>(keys);
    for (PrivateKey privateKey : privateKeys) {
      newKeys.computeIfAbsent(scheme.derivePublicKey(privateKey), _ -> writeKey(privateKey));
    }
    directory.sync();
    keys = newKeys;
  }

  /** A key stays listed until it is gone from the disk, so an empty list is proof of erasure. */
  @Override
  public synchronized void erase(List<PublicKey> publicKeys) {
    Map<PublicKey, StoredKey> newKeys = new LinkedHashMap<>(keys);
    for (PublicKey publicKey : publicKeys) {
      StoredKey key = newKeys.remove(publicKey);
      if (key != null) {
        eraseFile(key.sequence());
      }
    }
    unreadableSequences.forEach(this::eraseFile);
    unreadableSequences.clear();
    directory.sync();
    keys = newKeys;
  }

  /** Reads a key, and syncs it: a killed process may have left it in the page cache. */
  private @Nullable PrivateKey recoverKey(long sequence) {
    try (DiskFile file = directory.openForWriting(getFileName(sequence))) {
      file.sync();
      PrivateKey key = readKey(file, sequence);
      if (key == null && file.hasReadFailed()) {
        unreadableSequences.add(sequence);
      }
      return key;
    }
  }

  private static @Nullable PrivateKey readKey(DiskFile file, long sequence) {
    ByteReader reader = Frames.read(file, 0, Integer.MAX_VALUE, sequence);
    if (reader == null) {
      return null;
    }
    reader.expectVersion("epoch key file", VERSION);
    return PrivateKey.fromSeed(reader.readRaw(PrivateKey.SIZE));
  }

  private StoredKey writeKey(PrivateKey privateKey) {
    long sequence = nextSequence++;
    try (DiskFile file = directory.openForWriting(getFileName(sequence))) {
      file.write(
          0,
          Frames.encode(
              sequence, writer -> writer.writeByte(VERSION).writeRaw(privateKey.getSeed())));
      file.sync();
    }
    return new StoredKey(sequence, privateKey);
  }

  private void eraseFile(long sequence) {
    try (DiskFile file = directory.openForWriting(getFileName(sequence))) {
      byte[] zeros = new byte[Math.toIntExact(file.getSize())];
      file.write(0, zeros, zeros.length);
      file.sync();
    }
    directory.delete(getFileName(sequence));
  }

  private static String getFileName(long sequence) {
    return FileNames.formatName(sequence, SUFFIX);
  }
}
