package io.kestrel.gateway;

import static io.kestrel.gateway.CertificateAuthority.readCertificate;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Distribution points that answer wrongly, or not at all. */
class ClientCertificateCheckTest {
  @TempDir private Path directory;
  private CertificateAuthority authority;
  private ClientCertificateCheck check;
  private HttpServer listServer;

  @BeforeEach
  void startServers() throws Exception {
    authority = new CertificateAuthority(directory);
    check =
        new ClientCertificateCheck(
            List.of(readCertificate(authority.getCertificateFile())), Duration.ofMillis(10));
    listServer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    listServer.start();
  }

  @AfterEach
  void stopServers() {
    check.close();
    listServer.stop(0);
    authority.close();
  }

  @Test
  void invalidListNeitherRejectsNorReinstatesACertificate() throws Exception {
    byte[] errorPage = "<html>maintenance</html>".getBytes(StandardCharsets.US_ASCII);
    AtomicReference<byte[]> content = new AtomicReference<>(errorPage);
    Semaphore downloads = new Semaphore(0);
    String url =
        serveList(
            exchange -> {
              try (exchange) {
                byte[] body = content.get();
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
              }
              downloads.release();
            });
    SelfSignedIdentity caller = authority.issueCertificate("caller", url);
    assertThat(isAccepted(caller)).isTrue();

    try (CertificateAuthority sameName =
        new CertificateAuthority(Files.createDirectory(directory.resolve("other")))) {
      sameName.revokeCertificate(caller);
      publishList(content, Files.readAllBytes(sameName.getListFile()), downloads);
    }
    assertThat(isAccepted(caller)).as("a list of another key").isTrue();

    authority.revokeCertificate(caller);
    publishList(content, Files.readAllBytes(authority.getListFile()), downloads);
    assertThat(isAccepted(caller)).isFalse();

    publishList(content, errorPage, downloads);
    assertThat(isAccepted(caller)).isFalse();
  }

  /**
   * The first download may have read the former content, and the third follows the second's use.
   */
  private static void publishList(AtomicReference<byte[]> content, byte[] list, Semaphore downloads)
      throws InterruptedException {
    content.set(list);
    downloads.drainPermits();
    downloads.acquire(3);
  }

  @Test
  void followsARedirect() throws Exception {
    Semaphore downloads = new Semaphore(0);
    String url =
        serveList(
            exchange -> {
              try (exchange) {
                exchange.getResponseHeaders().set("Location", authority.getListUrl());
                exchange.sendResponseHeaders(302, -1);
              }
              downloads.release();
            });
    SelfSignedIdentity caller = authority.issueCertificate("caller", url);
    authority.revokeCertificate(caller);

    isAccepted(caller);
    downloads.acquire(2);

    assertThat(isAccepted(caller)).isFalse();
  }

  @Test
  void silentServerBlocksNoCaller() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      for (String scheme : List.of("ldap", "http")) {
        String url = "%s://127.0.0.1:%d/CN=list".formatted(scheme, silent.getLocalPort());

        assertThat(isAccepted(authority.issueCertificate(scheme, url))).isTrue();
      }
    }
  }

  private String serveList(HttpHandler handler) {
    listServer.createContext("/", handler);
    return "http://127.0.0.1:" + listServer.getAddress().getPort() + "/list";
  }

  private boolean isAccepted(SelfSignedIdentity identity) throws Exception {
    var chain = List.of(readCertificate(identity.certificateFile()));
    try {
      check.checkChain(chain);
      return true;
    } catch (GeneralSecurityException exception) {
      assertThat(exception).hasMessageContaining("is revoked");
      return false;
    }
  }
}
