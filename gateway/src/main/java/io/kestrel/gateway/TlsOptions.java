package io.kestrel.gateway;

import io.kestrel.support.InputException;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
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
}
