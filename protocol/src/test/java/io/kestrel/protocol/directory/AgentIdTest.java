package io.kestrel.protocol.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import org.junit.jupiter.api.Test;

class AgentIdTest {
  @Test
  void ignoresLetterCaseOnlyInTheClearingSystemCode() {
    assertThat(AgentId.parse("usAba:a1"))
        .isEqualTo(AgentId.parse("USABA:a1"))
        .isNotEqualTo(AgentId.parse("USABA:A1"));
  }

  @Test
  void rejectsEncodingWithLowerCaseClearingSystemCode() {
    byte[] bytes = new ByteWriter().writeString("usaba:1").toByteArray();
    assertThatThrownBy(() -> ByteReader.decode(bytes, AgentId::decode))
        .isInstanceOf(DecodeException.class);
  }
}
