package io.kestrel.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.membership.HostPort;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaConfigurationTest {
  private static final String MINIMAL =
      """
      region = "lagos"
      genesis_file = "../genesis.toml"
      identity_key_file = "identity.key"
      data_directory = "/srv/data"
      peer_listen_address = "lagos-1.example.net:7100"
      api_listen_address = "[::1]:7200"
      """;

  @TempDir Path directory;

  @Test
  void resolvesPathsAgainstTheFile() throws IOException {
    ReplicaConfiguration configuration = read(MINIMAL);

    assertThat(configuration.genesisFile()).isEqualTo(directory.resolveSibling("genesis.toml"));
    assertThat(configuration.dataDirectory()).isEqualTo(Path.of("/srv/data"));
    assertThat(configuration.apiListenAddress()).isEqualTo(new HostPort("::1", 7200));
    assertThat(configuration.metricsListenAddress()).isNull();
  }

  @Test
  void acceptsByteOrderMarkAndWindowsLineEnds() throws IOException {
    assertThat(read("\uFEFF" + MINIMAL.replace("\n", "\r\n"))).isEqualTo(read(MINIMAL));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          seed_adresses = []                     | unknown key seed_adresses, expected one of
          tuning.batch_interval = 5              | unknown key tuning.batch_interval
          tuning.batch_interval_ms = "5"         | tuning.batch_interval_ms="5", expected an integer
          tuning.ordering_timeout_ms = 12000     | expected an integer from 1 to 3000
          tuning.leader_timeout_ms = 3001        | expected an integer from 1 to 3000
          tuning.ordering_timeout_ms = 600       | tuning.ordering_timeout_ms=600, expected more than
          tuning.heartbeat_interval_ms = 1001    | expected an integer from 1 to 1000
          tuning.heartbeat_interval_ms = 1000    | expected more than batch_interval_ms and heartbeat
          seed_addresses = ["lagos-2"]           | seed_addresses[0]="lagos-2", expected host:port
          metrics_listen_address = "host:70000"  | metrics_listen_address="host:70000", expected
          cluster_id = -1                        | cluster_id=-1, expected an integer from 0
          pinned_configuration = "0:7:ab"        | pinned_configuration="0:7:ab", expected CLUSTER_ID:
          cluster_id 3                           | invalid TOML near line 7
          cluster_id\u00a0= 3                   | cluster_id<U+00A0>= 3
          """)
  void namesTheFileAndTheKeyAtFault(String line, String expectedError) {
    assertThatThrownBy(() -> read(MINIMAL + line))
        .isInstanceOf(InputException.class)
        .hasMessageContainingAll("replica.toml", expectedError);
  }

  @Test
  void namesMissingKey() {
    assertThatThrownBy(() -> read(MINIMAL.replace("region", "# region")))
        .hasMessageContaining("region is missing");
  }

  private ReplicaConfiguration read(String text) throws IOException {
    return ReplicaConfiguration.read(Files.writeString(directory.resolve("replica.toml"), text));
  }
}
