# A revoked client certificate stayed usable by TLS resumption

**Found by** a model-run comparison of the code with the JDK's sources.

**Symptom.** A caller that kept resuming its TLS 1.3 session, or kept its connection open, was served after its certificate's revocation until the gateway restarted.
Separately, from reading: an HTML page in place of a list failed valid handshakes, and a silent LDAP server blocked them in turn.

**Cause.** Only a full handshake checked the list. The session timeout of 5 minutes does not apply to stateless tickets, and each resumption issues a new one.
The JDK's checker downloads inside the handshake, and its `SOFT_FAIL` forgives only network errors.

**Options.** Two system properties turn tickets off. That leaves open connections unchecked, and makes every connection pay for a full handshake. It was not built.

**Fix.** `ClientCertificateCheck` runs per request, on a cached path and lists in memory. `RevocationList` downloads in the background, and keeps the newest list with the issuer's signature.
The session timeout and the JDK's checker are gone. Only the validated path names lists, so a certificate that a caller appends to its chain causes no download.

**Cost.** A revoked caller completes its handshake before its connection is closed. A list that another key signs, or one at an `ftp` address, is logged as a failure. LDAP was tested only against a silent server.

**Tests.** `GatewayTest.rejectsARevokedCertificateInAResumedSessionAndOnAnOpenConnection`, `ClientCertificateCheckTest`.
