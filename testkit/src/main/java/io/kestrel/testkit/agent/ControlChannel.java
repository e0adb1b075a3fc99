package io.kestrel.testkit.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Lines of JSON over a child process's standard input and output. Unlike a socket, it needs no port
 * or authentication, and it closes when either process dies. One thread at a time may read, and one
 * may write.
 */
public final class ControlChannel {
  private static final JsonMapper MAPPER = new JsonMapper();

  private final BufferedReader input;
  private final OutputStream output;

  public ControlChannel(InputStream input, OutputStream output) {
    this.input = new BufferedReader(new InputStreamReader(input, UTF_8));
    this.output = output;
  }

  public void writeMessage(Object message) throws IOException {
    output.write((MAPPER.writeValueAsString(message) + "\n").getBytes(UTF_8));
    output.flush();
  }

  /** Returns the next message, or null at the end. Skips what the JVM itself prints. */
  public <T> @Nullable T readMessage(Class<T> type) throws IOException {
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      if (line.startsWith("{") && line.endsWith("}")) {
        return MAPPER.readValue(line, type);
      }
    }
    return null;
  }
}
