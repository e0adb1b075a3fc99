package io.kestrel.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListenAddressesTest {
  @ParameterizedTest
  @CsvSource({
    "lagos-1.example.net, 127.0.1.1, true",
    "lagos-1.example.net, ::1, true",
    "lagos-1.example.net, 192.0.2.1, true",
    "lagos-1.example.net, 127.8.9.1, false",
    "localhost, 127.0.0.1, false",
    "127.0.1.1, 127.0.1.1, false",
    "192.0.2.1, 192.0.2.1, false"
  })
  void widensOnlyNameThatOtherMachinesCouldNotReach(String host, String address, boolean expected)
      throws IOException {
    assertThat(ListenAddresses.needsWildcard(host, InetAddress.ofLiteral(address)))
        .isEqualTo(expected);
  }
}
