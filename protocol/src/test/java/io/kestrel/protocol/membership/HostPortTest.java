package io.kestrel.protocol.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostPortTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.0.0.0",
        "0",
        "[::]",
        "[0:0:0:0:0:0:0:0]",
        "[::ffff:0.0.0.0]",
        "224.0.0.1",
        "[ff02::1]",
        "255.255.255.255",
        "frankfurt_5",
        "-a.example",
        "a-.example",
        "a..example",
        "a.5example",
        "10.0.0.256",
        "10.0.1",
        "010.0.0.1",
        "[1:2]",
        "a123456789b123456789c123456789d123456789e123456789f123456789g1234.example"
      })
  void findsTheDefectOfAHostThatCannotWork(String host) {
    assertThat(HostPort.parse(host + ":7100").findConnectionDefect()).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "localhost",
        "127.0.0.1",
        "10.0.0.255",
        "[::1]",
        "[2001:db8::5]",
        "lagos-5",
        "5a.example.net",
        "a.example."
      })
  void acceptsAHostThatMayWork(String host) {
    assertThat(HostPort.parse(host + ":7100").findConnectionDefect()).isNull();
  }
}
