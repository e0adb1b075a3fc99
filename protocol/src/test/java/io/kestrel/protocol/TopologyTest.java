package io.kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.genesis.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

class TopologyTest {
  private final Topology topology =
      new Topology(3, List.of(4, 0, 7, 1, 2, 9)).withAcceptors(List.of(1, 2, 4, 7));

  @Test
  void onlyAcceptorsCoordinateAndCount() {
    assertThat(topology.acceptorIds()).containsExactly(4, 7, 1, 2);
    assertThat(topology.getCoordinatorId(5)).isEqualTo(7);
    assertThat(topology.getToleratedLossCount()).isEqualTo(1);
    assertThat(topology.hasMajority(List.of(0, 9, 4, 7)::contains)).isFalse();
    assertThat(topology.hasMajority(List.of(4, 7, 1)::contains)).isTrue();
    assertThat(topology.findMajorityValue(clusterId -> clusterId)).isEqualTo(2);
  }

  @Test
  void decodesOnlyAcceptorsThatAreClusters() {
    byte[] bytes = topology.toBytes();
    assertThat(ByteReader.decode(bytes, Topology::decode)).isEqualTo(topology);

    bytes[bytes.length - 1] = 5;
    assertThatThrownBy(() -> ByteReader.decode(bytes, Topology::decode))
        .isInstanceOf(DecodeException.class);
  }
}
