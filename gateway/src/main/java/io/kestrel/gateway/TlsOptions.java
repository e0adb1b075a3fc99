package io.kestrel.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.security.cert.PKIXRevocationChecker.Option.NO_FALLBACK;
import static java.security.cert.PKIXRevocationChecker.Option.PREFER_CRLS;
import static java.security.cert.PKIXRevocationChecker.Option.SOFT_FAIL;

import io.kestrel.support.InputException;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXRevocationChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that make the gateway serve HTTPS. */
final class TlsOptions {
  record Settings(SSLContext context, boolean requiresClientCertificate) {}

  /** A resumed session skips the check of its certificate. */
  private static final Duration SESSION_TIMEOUT = Duration.ofMinutes(5);

  private static final String LIST_TIMEOUT_SECONDS = "2";

  @Option(
      names = "--tls-certificate",
      paramLabel = "FILE",
      required = true,
      description = "Serve HTTPS with this certificate chain, in PEM.")
  private File certificateFile;

  @Option(
      names = "--tls-key",
      paramLabel = "FILE",
      required = true,
      description = "The certificate's private key, in unencrypted PKCS #8 PEM.")
  private File keyFile;

  @Option(
      names = "--tls-client-ca",
      paramLabel = "FILE",
      description = "Require a client certificate from one of these authorities, in PEM.")
  private @Nullable File clientAuthorityFile;

  /** Reads the certificates with Netty, since Jetty reads no PEM files. */
  Settings readSettings() {
    try {
      X509Certificate[] chain = PemFiles.readCertificates(certificateFile);
      SslContextBuilder builder =
          SslContextBuilder.forServer(readMatchingKey(chain[0].getPublicKey()), chain)
              .sslProvider(SslProvider.JDK)
              .sessionTimeout(SESSION_TIMEOUT.toSeconds());
      if (clientAuthorityFile != null) {
        builder.trustManager(createTrustManagers(clientAuthorityFile));
      }
      return new Settings(((JdkSslContext) builder.build()).context(), clientAuthorityFile != null);
    } catch (IllegalArgumentException
        | DecoderException
        | IOException
        | GeneralSecurityException exception) {
      throw new InputException(
          "%s; expected PEM files, with a key that starts with 'BEGIN PRIVATE KEY'"
              .formatted(exception.getMessage()),
          exception);
    }
  }

  /**
   * Checks each certificate against the revocation list that it names. An unreachable list rejects
   * nobody, since its server would otherwise stop all payments, and calls also need the token.
   */
  private static TrustManagerFactory createTrustManagers(File authorityFile)
      throws GeneralSecurityException {
    // The handshake waits for the download, by default for 15 s.
    System.getProperties().putIfAbsent("com.sun.security.crl.timeout", LIST_TIMEOUT_SECONDS);
    System.getProperties().putIfAbsent("com.sun.security.crl.readtimeout", LIST_TIMEOUT_SECONDS);
    PKIXRevocationChecker checker =
        (PKIXRevocationChecker) CertPathValidator.getInstance("PKIX").getRevocationChecker();
    checker.setOptions(EnumSet.of(PREFER_CRLS, NO_FALLBACK, SOFT_FAIL));
    PKIXBuilderParameters parameters =
        new PKIXBuilderParameters(
            Arrays.stream(PemFiles.readCertificates(authorityFile))
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet()),
            null);
    parameters.addCertPathChecker(checker);
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(new CertPathTrustManagerParameters(parameters));
    return factory;
  }

  /** With another key the server would start, and fail every handshake. */
  private PrivateKey readMatchingKey(PublicKey publicKey) throws IOException {
    PKCS8EncodedKeySpec encoding = readKeyEncoding();
    try {
      PrivateKey key = KeyFactory.getInstance(publicKey.getAlgorithm()).generatePrivate(encoding);
      if (isKeyPair(key, publicKey)) {
        return key;
      }
    } catch (GeneralSecurityException _) {
      // The key is one of another algorithm.
    }
    throw new InputException(
        "--tls-key=%s is not the key of the first certificate in --tls-certificate=%s"
            .formatted(keyFile, certificateFile));
  }

  /** The file may also hold the certificates. */
  private PKCS8EncodedKeySpec readKeyEncoding() throws IOException {
    try (PemReader reader = new PemReader(Files.newBufferedReader(keyFile.toPath(), ISO_8859_1))) {
      for (PemObject pem = reader.readPemObject(); pem != null; pem = reader.readPemObject()) {
        if (pem.getType().equals("PRIVATE KEY")) {
          return new PKCS8EncodedKeySpec(pem.getContent());
        }
      }
    }
    throw new IOException("--tls-key=" + keyFile + " has no unencrypted PKCS #8 key");
  }

  private static boolean isKeyPair(PrivateKey key, PublicKey publicKey)
      throws GeneralSecurityException {
    if (key instanceof RSAKey rsaKey && publicKey instanceof RSAKey rsaPublicKey) {
      return rsaKey.getModulus().equals(rsaPublicKey.getModulus());
    }
    Signature signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "DSA" -> "SHA256withDSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    byte[] signatureBytes = signature.sign();
    signature.initVerify(publicKey);
    return signature.verify(signatureBytes);
  }

  /** Netty gives its parsers only to subclasses. */
  private abstract static class PemFiles extends SslContext {
    static X509Certificate[] readCertificates(File file) throws CertificateException {
      return toX509Certificates(file);
    }
  }
}
