# The gateway accepted a revoked client certificate

**Found by** a model-run review of the manual.

**Symptom.** A certificate that its authority had revoked still passed `--tls-client-ca`.

**Cause.** The trust manager checked no revocation list.

**Fix.** It checks the list at the certificate's CRL distribution point, by default. TLS sessions end after 5 minutes.
A list that cannot be fetched rejects nobody: otherwise the authority's web server could stop all payments, and every call also needs the token. A certificate that names no list cannot be checked.

**Cost.** A handshake waits for the download, at most every 30 s. It times out after 2 s.

**Test.** `GatewayTest.rejectsAClientCertificateThatItsAuthorityHasRevoked`.
