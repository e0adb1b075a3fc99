package io.kestrel.gateway;

import static java.net.HttpURLConnection.HTTP_OK;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.CRL;
import java.security.cert.CertStore;
import java.security.cert.CertificateFactory;
import java.security.cert.URICertStoreParameters;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLSelector;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * The newest valid list of one CRL distribution point, which a background thread downloads. A
 * failed download changes nothing, since the list's server would otherwise stop all payments.
 * Thread-safe.
 */
final class RevocationList implements AutoCloseable {
  /** A distribution point, and the issuer of the certificates that name it. */
  record Source(URI uri, X500Principal issuer, PublicKey issuerKey) {}

  private static final System.Logger LOGGER = System.getLogger(RevocationList.class.getName());

  /** Without this wait, each restart would admit a revoked certificate once. */
  private static final Duration FIRST_DOWNLOAD_WAIT = Duration.ofSeconds(2);

  private static final Duration DOWNLOAD_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_LIST_BYTES = 32 << 20;

  private final Source source;
  private final HttpClient client;
  private final Thread downloader;

  private final CompletableFuture<@Nullable Void> firstDownload =
      new CompletableFuture<@Nullable Void>()
          .completeOnTimeout(null, FIRST_DOWNLOAD_WAIT.toMillis(), TimeUnit.MILLISECONDS);

  private volatile @Nullable X509CRL newestList;

  /** Starts the downloads. */
  RevocationList(Source source, HttpClient client, Duration refreshInterval) {
    this.source = source;
    this.client = client;
    downloader = Thread.startVirtualThread(() -> refreshPeriodically(refreshInterval));
  }

  /** Blocks only within {@link #FIRST_DOWNLOAD_WAIT} of this object's creation. */
  boolean isRevoked(X509Certificate certificate) {
    firstDownload.join();
    X509CRL list = newestList;
    return list != null && list.isRevoked(certificate);
  }

  private void refreshPeriodically(Duration refreshInterval) {
    try {
      while (true) {
        refreshList();
        firstDownload.complete(null);
        Thread.sleep(refreshInterval);
      }
    } catch (InterruptedException _) {
      // The list is closed.
    }
  }

  private void refreshList() throws InterruptedException {
    // LDAP has no timeout, and that of an HTTP request does not cover the body.
    FutureTask<Collection<? extends CRL>> download = new FutureTask<>(this::downloadLists);
    Thread.startVirtualThread(download);
    try {
      for (CRL downloaded : download.get(DOWNLOAD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
        X509CRL list = (X509CRL) downloaded;
        list.verify(source.issuerKey());
        X509CRL previous = newestList;
        if (previous == null
            || !list.getThisUpdate().toInstant().isBefore(previous.getThisUpdate().toInstant())) {
          newestList = list;
        }
      }
    } catch (ExecutionException
        | TimeoutException
        | GeneralSecurityException
        | RuntimeException exception) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "cannot refresh the revocation list at uri=" + source.uri(),
          exception);
    } finally {
      download.cancel(true);
    }
  }

  private Collection<? extends CRL> downloadLists()
      throws IOException, GeneralSecurityException, InterruptedException {
    if ("ldap".equalsIgnoreCase(source.uri().getScheme())) {
      X509CRLSelector selector = new X509CRLSelector();
      selector.addIssuer(source.issuer());
      return CertStore.getInstance("LDAP", new URICertStoreParameters(source.uri()))
          .getCRLs(selector);
    }
    HttpResponse<byte[]> response =
        client.send(
            HttpRequest.newBuilder(source.uri()).build(),
            BodyHandlers.limiting(BodyHandlers.ofByteArray(), MAX_LIST_BYTES));
    if (response.statusCode() != HTTP_OK) {
      throw new IOException("status=%d, expected 200".formatted(response.statusCode()));
    }
    return List.of(
        CertificateFactory.getInstance("X.509")
            .generateCRL(new ByteArrayInputStream(response.body())));
  }

  @Override
  public void close() {
    downloader.interrupt();
  }
}
