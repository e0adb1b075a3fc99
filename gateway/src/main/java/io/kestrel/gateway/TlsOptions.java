package io.kestrel.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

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
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that make the gateway serve HTTPS. */
final class TlsOptions {
  /** {@code clientCheck} is null unless callers need a certificate. */
  record Settings(SSLContext context, @Nullable ClientCertificateCheck clientCheck) {}

  private static final Duration LIST_REFRESH_INTERVAL = Duration.ofSeconds(30);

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
              .sslProvider(SslProvider.JDK);
      ClientCertificateCheck clientCheck = null;
      if (clientAuthorityFile != null) {
        X509Certificate[] authorities = PemFiles.readCertificates(clientAuthorityFile);
        builder.trustManager(authorities);
        clientCheck = new ClientCertificateCheck(List.of(authorities), LIST_REFRESH_INTERVAL);
      }
      return new Settings(((JdkSslContext) builder.build()).context(), clientCheck);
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
