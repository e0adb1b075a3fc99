package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.server.local.Polling;
import io.kestrel.server.local.PortReservations;
import io.kestrel.support.Json;
import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A running {@code kestrel gateway}, and an HTTP client with its token. */
final class GatewayProcess implements AutoCloseable {
  record Reply(int status, String text) {
    JsonNode getJson() {
      return Json.parseLeniently(text);
    }
  }

  private final PortReservations ports = new PortReservations();
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Process process;
  private final String url;
  private final Path tokenFile;

  GatewayProcess(Path profileFile, String... jvmOptions) throws IOException {
    this(profileFile, List.of(), jvmOptions);
  }

  GatewayProcess(Path profileFile, List<String> options, String... jvmOptions) throws IOException {
    List<String> command =
        new ArrayList<>(
            KestrelProcess.createCommand(
                "gateway", "--json", "--profile", profileFile, "--listen", ports.reserveAddress()));
    command.addAll(1, List.of(jvmOptions));
    command.addAll(options);
    process =
        new ProcessBuilder(command)
            .redirectError(profileFile.resolveSibling(profileFile.getFileName() + ".log").toFile())
            .start();
    JsonNode announcement = Json.parseLeniently(process.inputReader().readLine());
    url = announcement.path("url").stringValue();
    tokenFile = Path.of(announcement.path("token_file").stringValue());
  }

  /** A submission is refused if the gateway's first connections take too long. */
  void waitUntilReady() throws IOException, InterruptedException {
    HttpRequest.Builder request = createRequest("/readyz");
    assertThat(Polling.waitUntil(() -> sendRequest(request).status() == 200, Duration.ofMinutes(2)))
        .isTrue();
  }

  /** Sends SIGTERM. */
  void requestShutdown() {
    process.toHandle().destroy();
  }

  void killProcess() {
    process.destroyForcibly();
  }

  Path getTokenFile() {
    return tokenFile;
  }

  HttpRequest.Builder createRequest(String path) throws IOException {
    return HttpRequest.newBuilder(URI.create(url + path))
        .header("Authorization", "Bearer " + Files.readString(tokenFile).strip());
  }

  Reply sendGet(String path) throws IOException {
    return sendRequest(createRequest(path));
  }

  HttpResponse<String> fetchResponse(String path) throws IOException {
    return client.sendAsync(createRequest(path).build(), BodyHandlers.ofString()).join();
  }

  Reply sendPost(String path, String body) throws IOException {
    return sendRequest(createRequest(path).POST(BodyPublishers.ofString(body)));
  }

  Reply sendRequest(HttpRequest.Builder request) {
    HttpResponse<String> response =
        client.sendAsync(request.build(), BodyHandlers.ofString()).join();
    return new Reply(response.statusCode(), response.body());
  }

  Path downloadFile(String path, Path file) throws IOException {
    return client.sendAsync(createRequest(path).build(), BodyHandlers.ofFile(file)).join().body();
  }

  @Override
  public void close() {
    client.shutdownNow();
    process.destroyForcibly().onExit().join();
    ports.close();
  }

  Reply sendFile(String path, Path file) throws IOException {
    return sendRequest(createRequest(path).POST(BodyPublishers.ofFile(file)));
  }

  Path downloadPostReply(String path, byte[] body, Path file) throws IOException {
    HttpRequest request = createRequest(path).POST(BodyPublishers.ofByteArray(body)).build();
    return client.sendAsync(request, BodyHandlers.ofFile(file)).join().body();
  }
}
