package io.kestrel.gateway;

import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathBuilderResult;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.x509.CRLDistPoint;
import org.bouncycastle.asn1.x509.DistributionPoint;
import org.bouncycastle.asn1.x509.DistributionPointName;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;

/**
 * Checks for each request that no certificate of the caller's path has expired or been revoked. A
 * check in the handshake would miss open connections and resumed sessions. Thread-safe.
 */
final class ClientCertificateCheck implements AutoCloseable {
  private static final System.Logger LOGGER =
      System.getLogger(ClientCertificateCheck.class.getName());

  /** A caller can append arbitrary certificates to its chain. */
  private static final int MAX_CACHED_PATH_COUNT = 256;

  private record PathElement(X509Certificate certificate, List<RevocationList> lists) {}

  private final Set<TrustAnchor> authorities;
  private final Duration refreshInterval;
  private final Map<List<X509Certificate>, List<PathElement>> pathsByChain =
      new ConcurrentHashMap<>();

  /** Only a certificate of a validated path adds a list, so the authorities bound their number. */
  private final Map<RevocationList.Source, RevocationList> listsBySource =
      new ConcurrentHashMap<>();

  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .followRedirects(HttpClient.Redirect.NORMAL)
          .build();

  ClientCertificateCheck(List<X509Certificate> authorities, Duration refreshInterval) {
    this.authorities =
        authorities.stream()
            .map(authority -> new TrustAnchor(authority, null))
            .collect(Collectors.toSet());
    this.refreshInterval = refreshInterval;
  }

  /** {@code chain} is what the caller presented in its handshake, its own certificate first. */
  void checkChain(List<X509Certificate> chain) throws GeneralSecurityException {
    List<PathElement> path = pathsByChain.get(chain);
    if (path == null) {
      path = buildPath(chain);
      if (pathsByChain.size() >= MAX_CACHED_PATH_COUNT) {
        pathsByChain.clear();
      }
      pathsByChain.put(chain, path);
    }
    for (PathElement element : path) {
      X509Certificate certificate = element.certificate();
      certificate.checkValidity();
      if (element.lists().stream().anyMatch(list -> list.isRevoked(certificate))) {
        throw new CertificateException(
            "the certificate with subject=%s and serial=%x is revoked"
                .formatted(certificate.getSubjectX500Principal(), certificate.getSerialNumber()));
      }
    }
  }

  private List<PathElement> buildPath(List<X509Certificate> chain) throws GeneralSecurityException {
    X509CertSelector target = new X509CertSelector();
    target.setCertificate(chain.getFirst());
    PKIXBuilderParameters parameters = new PKIXBuilderParameters(authorities, target);
    parameters.setRevocationEnabled(false);
    parameters.addCertStore(
        CertStore.getInstance("Collection", new CollectionCertStoreParameters(chain)));
    var result = (PKIXCertPathBuilderResult) CertPathBuilder.getInstance("PKIX").build(parameters);

    List<PathElement> path = new ArrayList<>();
    X509Certificate issuer = result.getTrustAnchor().getTrustedCert();
    for (Certificate element : result.getCertPath().getCertificates().reversed()) {
      X509Certificate certificate = (X509Certificate) element;
      List<RevocationList> lists = new ArrayList<>();
      for (URI uri : listDistributionPoints(certificate)) {
        lists.add(
            listsBySource.computeIfAbsent(
                new RevocationList.Source(
                    uri, issuer.getSubjectX500Principal(), issuer.getPublicKey()),
                source -> new RevocationList(source, client, refreshInterval)));
      }
      path.add(new PathElement(certificate, lists));
      issuer = certificate;
    }
    return path;
  }

  private static List<URI> listDistributionPoints(X509Certificate certificate) {
    byte[] extension = certificate.getExtensionValue(Extension.cRLDistributionPoints.getId());
    if (extension == null) {
      return List.of();
    }
    List<URI> uris = new ArrayList<>();
    for (DistributionPoint point :
        CRLDistPoint.getInstance(ASN1OctetString.getInstance(extension).getOctets())
            .getDistributionPoints()) {
      DistributionPointName pointName = point.getDistributionPoint();
      if (pointName == null || pointName.getType() != DistributionPointName.FULL_NAME) {
        continue;
      }
      for (GeneralName name : GeneralNames.getInstance(pointName.getName()).getNames()) {
        try {
          if (name.getTagNo() == GeneralName.uniformResourceIdentifier) {
            uris.add(new URI(name.getName().toString()));
          }
        } catch (URISyntaxException exception) {
          LOGGER.log(System.Logger.Level.WARNING, "invalid CRL distribution point", exception);
        }
      }
    }
    return uris;
  }

  @Override
  public void close() {
    listsBySource.values().forEach(RevocationList::close);
    client.shutdownNow();
  }
}
