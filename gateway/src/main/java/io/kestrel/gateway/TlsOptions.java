package io.kestrel.gateway;

import io.kestrel.support.InputException;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that make the gateway serve HTTPS. */
final class TlsOptions {
  record Settings(SSLContext context, boolean requiresClientCertificate) {}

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

  /** Reads the files with Netty, since neither Jetty nor the JDK reads PEM keys. */
  Settings readSettings() {
    try {
      SslContextBuilder builder =
          SslContextBuilder.forServer(certificateFile, keyFile).sslProvider(SslProvider.JDK);
      requireMatchingKey();
      if (clientAuthorityFile != null) {
        builder.trustManager(clientAuthorityFile);
      }
      return new Settings(((JdkSslContext) builder.build()).context(), clientAuthorityFile != null);
    } catch (IllegalArgumentException | SSLException exception) {
      throw new InputException(
          "%s; expected PEM files, with a key that starts with 'BEGIN PRIVATE KEY'"
              .formatted(exception.getMessage()),
          exception);
    }
  }

  /** With another key the server would start, and fail every handshake. */
  private void requireMatchingKey() {
    boolean isMatch;
    try {
      isMatch = PemFiles.isKeyOfCertificate(keyFile, certificateFile);
    } catch (IOException | GeneralSecurityException exception) {
      isMatch = false;
    }
    if (!isMatch) {
      throw new InputException(
          "--tls-key=%s is not the key of the first certificate in --tls-certificate=%s"
              .formatted(keyFile, certificateFile));
    }
  }

  /** Netty gives its parsers only to subclasses. */
  private abstract static class PemFiles extends SslContext {
    static boolean isKeyOfCertificate(File keyFile, File certificateFile)
        throws IOException, GeneralSecurityException {
      PrivateKey key = toPrivateKey(keyFile, null);
      Signature signature =
          Signature.getInstance(
              switch (key.getAlgorithm()) {
                case "EC", "ECDSA" -> "SHA256withECDSA";
                case "RSA", "DSA" -> "SHA256with" + key.getAlgorithm();
                default -> key.getAlgorithm();
              });
      signature.initSign(key);
      byte[] signatureBytes = signature.sign();
      signature.initVerify(toX509Certificates(certificateFile)[0].getPublicKey());
      return signature.verify(signatureBytes);
    }
  }
}
