package io.kestrel.gateway;

import static io.kestrel.gateway.SelfSignedIdentity.runKeytool;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;

/** Issues certificates that name its revocation list, and serves that list on loopback. */
final class CertificateAuthority implements AutoCloseable {
  private static final String NAME = "authority";
  private static final String LIST_NAME = "revoked.crl";

  private final Path directory;
  private final Path certificateFile;
  private final HttpServer server;

  CertificateAuthority(Path directory) throws Exception {
    this.directory = directory;
    certificateFile =
        SelfSignedIdentity.createFiles(directory, NAME, "EC", "-ext", "bc:c").certificateFile();
    server =
        SimpleFileServer.createFileServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Files.createDirectory(directory.resolve("public")),
            SimpleFileServer.OutputLevel.NONE);
    server.start();
  }

  Path getCertificateFile() {
    return certificateFile;
  }

  String getListUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/" + LIST_NAME;
  }

  Path getListFile() {
    return directory.resolve("public").resolve(LIST_NAME);
  }

  /** Creates a key, and replaces its self-signed certificate by one of this authority. */
  SelfSignedIdentity issueCertificate(String name) throws Exception {
    return issueCertificate(name, getListUrl());
  }

  /** Does the same with another distribution point. */
  SelfSignedIdentity issueCertificate(String name, String listUrl) throws Exception {
    SelfSignedIdentity identity = SelfSignedIdentity.createFiles(directory, name);
    String requestFile = name + ".csr";
    runKeytool(directory, name, List.of("-certreq", "-file", requestFile));
    runKeytool(
        directory,
        NAME,
        List.of(
            "-gencert",
            "-rfc",
            "-infile",
            requestFile,
            "-outfile",
            identity.certificateFile().toString(),
            "-ext",
            "CRLDistributionPoints=uri:" + listUrl));
    return identity;
  }

  /** Publishes a list with only the certificate of {@code identity}. */
  void revokeCertificate(SelfSignedIdentity identity) throws Exception {
    String serialNumber = readCertificate(identity.certificateFile()).getSerialNumber().toString();
    runKeytool(
        directory, NAME, List.of("-gencrl", "-id", serialNumber, "-file", "public/" + LIST_NAME));
  }

  static X509Certificate readCertificate(Path file) throws Exception {
    try (InputStream input = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
