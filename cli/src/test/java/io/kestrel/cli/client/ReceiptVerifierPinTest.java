package io.kestrel.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.command.TimeoutOption;
import io.kestrel.consensus.AgreementEngines;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.PinList;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.testkit.network.NetworkPlan;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReceiptVerifierPinTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resolvesAPinnedEpochOffline(boolean hasDirectory, @TempDir Path directory) {
    AtomicInteger port = new AtomicInteger(7000);
    Genesis genesis =
        new NetworkPlan(
                new LinkedHashMap<>(Map.of("lagos", 4)),
                1,
                AgreementEngines.DEFAULT_NAME,
                (_, _) -> "127.0.0.1:" + port.incrementAndGet())
            .getGenesis();
    Configuration first = genesis.getConfigurations().getFirst();
    Configuration pinned =
        new Configuration(first.clusterId(), 10, first.voters(), first.firstLeaderIndex());

    try (var verifier =
        new ReceiptVerifier(
            genesis,
            new PinList(List.of(pinned)),
            null,
            hasDirectory ? directory : null,
            new TimeoutOption())) {
      assertThat(verifier.resolveConfiguration(first, 10, List.of())).isEqualTo(pinned);
    }
  }
}
