package io.kestrel.mailbox;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.ClientSettings;
import io.kestrel.client.RegionConnection;
import io.kestrel.command.AddressConverter;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.DurationConverter;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.key.FileKey;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.command.profile.ProfileOptions;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.HostPort;
import io.kestrel.support.InputException;
import io.kestrel.support.ListenAddress;
import io.kestrel.support.PageServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code kestrel mailbox} command. */
@Command(
    name = "mailbox",
    description = {
      "Store and forward a region's encrypted messages between banks, until interrupted.",
      "Instances with one key and one PostgreSQL database are interchangeable."
    },
    footer =
        "%nExample:%n  kestrel mailbox --profile mailbox.toml --listen 0.0.0.0:7600 --database-url"
            + " jdbc:postgresql://db/mailbox")
public final class MailboxCommand implements Callable<Integer> {
  private static final long MAX_QUOTA_MIB = 1L << 40;

  record Result(String address, PublicKey identityKey) {}

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "For banks and other mailboxes. Default: ${DEFAULT-VALUE}.")
  private String listenAddress = "127.0.0.1:7600";

  @Option(
      names = "--metrics-listen",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "For /livez, /readyz and /metrics. Default: none.")
  private @Nullable String metricsAddress;

  @Option(
      names = "--database-url",
      paramLabel = "URL",
      description =
          "Such as jdbc:postgresql://HOST/NAME?user=USER, with the password in ~/.pgpass or"
              + " PGPASSFILE. Default: an embedded database in the directory PROFILE.data.")
  private @Nullable String databaseUrl;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long a message is kept. Default: 168h.")
  private Duration retention = Duration.ofDays(7);

  @Option(
      names = "--daily-quota-mib",
      paramLabel = "N",
      description = "What one bank may send per day. Default: ${DEFAULT-VALUE}.")
  private long dailyQuotaMib = 256 << 10;

  @Mixin private ProfileOptions profileOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClientProfile profile = profileOptions.readProfile();
    if (profile.bankId() != null || !(profile.key() instanceof FileKey(Path keyFile))) {
      throw new InputException(
          "the profile has a bank_id or a key in an HSM, expected the mailbox's own key_file");
    }
    PrivateKey key = KeyFiles.readPrivateKey(keyFile);
    MailboxServer.Settings settings = createSettings(profile);
    try (RegionConnection connection = profile.openStatelessConnection(ClientSettings.DEFAULT);
        MailboxServer server = new MailboxServer(connection, key, settings);
        var _ = startPageServer(server)) {
      PublicKey identityKey = Ed25519.INSTANCE.derivePublicKey(key);
      output.print(
          new Result(listenAddress, identityKey),
          "Serving the mailbox at %s with key %s".formatted(listenAddress, identityKey));
      Thread hook = new Thread(server::close, "drain-mailbox");
      Runtime.getRuntime().addShutdownHook(hook);
      try {
        Thread.currentThread().join();
      } finally {
        Runtime.getRuntime().removeShutdownHook(hook);
      }
    } catch (SQLException exception) {
      throw new CommandFailure(
          "cannot open the database: "
              + requireNonNullElse(exception.getCause(), exception).getMessage(),
          exception);
    }
    return ExitCode.OK;
  }

  private MailboxServer.Settings createSettings(ClientProfile profile) throws IOException {
    // The URL is not quoted, since it may contain a password.
    if (databaseUrl != null && !isPostgresUrl(databaseUrl)) {
      throw new InputException("--database-url is malformed, expected jdbc:postgresql://HOST/NAME");
    }
    if (!retention.isPositive() || dailyQuotaMib < 1 || dailyQuotaMib > MAX_QUOTA_MIB) {
      throw new InputException(
          "--retention is %d ms and --daily-quota-mib=%d, expected a positive time and 1 to %d"
              .formatted(retention.toMillis(), dailyQuotaMib, MAX_QUOTA_MIB));
    }
    return new MailboxServer.Settings(
        ListenAddress.resolveHost("--listen", HostPort.parse(listenAddress)),
        databaseUrl,
        Path.of(profile.file() + ".data"),
        retention,
        dailyQuotaMib << 20);
  }

  private static boolean isPostgresUrl(String url) {
    try {
      return url.startsWith("jdbc:postgresql:") && DriverManager.getDriver(url).acceptsURL(url);
    } catch (SQLException _) {
      return false;
    }
  }

  private @Nullable PageServer startPageServer(MailboxServer server) throws IOException {
    return metricsAddress == null
        ? null
        : ListenAddress.resolveHost("--metrics-listen", HostPort.parse(metricsAddress))
            .bindSocket(
                address ->
                    new PageServer(
                        address,
                        exchange -> server.createPage(exchange.getRequestURI().getPath())));
  }
}
