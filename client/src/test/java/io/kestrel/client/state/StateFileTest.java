package io.kestrel.client.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.RegionConnection;
import io.kestrel.client.scripted.ScriptedNetwork;
import io.kestrel.client.scripted.VirtualScheduler;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.merkle.TreeHead;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateFileTest {
  private final ClientState initial = ClientState.createInitial(createGenesis(4));

  @Test
  void keepsTheLaterValuesOfTwoWriters(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("new-directory/client.state");
    TreeHead head = new TreeHead(9, Hash.ZERO);
    assertThat(new StateFile(path).load()).isNull();

    new StateFile(path).save(initial.withReadHead(head));
    new StateFile(path).save(initial.withReadHead(new TreeHead(5, Hash.ZERO)).withNetworkEpoch(2));

    assertThat(new StateFile(path).load())
        .isEqualTo(initial.withReadHead(head).withNetworkEpoch(2));
  }

  @Test
  void keepsTheFormatOfTheFirstRelease(@TempDir Path directory) throws IOException {
    ByteWriter writer = new ByteWriter().writeByte(2).write(initial.networkId()).writeInt(0);
    writer.writeList(initial.clusters()).writeLong(9).write(Hash.ZERO);
    CRC32C checksum = new CRC32C();
    checksum.update(writer.getBuffer(), 0, writer.getSize());
    writer.writeInt((int) checksum.getValue());
    StateFile file =
        new StateFile(
            Files.write(
                directory.resolve("client.state"),
                Arrays.copyOf(writer.getBuffer(), writer.getSize())));
    ClientState expected = initial.withReadHead(new TreeHead(9, Hash.ZERO));

    assertThat(file.load()).isEqualTo(expected);
    file.save(initial);
    assertThat(directory.resolve("client.state"))
        .hasBinaryContent(Arrays.copyOf(writer.getBuffer(), writer.getSize()));
  }

  @Test
  void rejectsDamagedFile(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("client.state");
    new StateFile(path).save(initial);
    byte[] bytes = Files.readAllBytes(path);
    bytes[bytes.length / 2] ^= 1;

    for (byte[] damaged : List.of(bytes, new byte[0])) {
      Files.write(path, damaged);
      assertThatThrownBy(() -> new StateFile(path).load()).hasMessageContaining("checksum");
    }
  }

  @Test
  void rejectsStateOfAnotherNetwork(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("client.state");
    new StateFile(path).save(initial);

    assertThatThrownBy(
            () -> RegionConnection.builder(createGenesis(5), "region-0").stateFile(path).open())
        .hasMessageContaining("one state file per network");
  }

  private static Genesis createGenesis(int voterCount) {
    return new ScriptedNetwork(
            new VirtualScheduler(), index -> "replica-" + index + ":7000", voterCount)
        .getGenesis();
  }
}
