# A gateway served with the wrong TLS key or without TLS, and a passing fault at its start was final

**Found by** an independent, model-run test of a first installation, and a review of the defaults.

**Symptom.** It said "Serving", and failed every handshake. On any address it sent the token in clear after a warning. A port in use gave exit code 2, which its systemd unit never restarts.

**Cause.** Nothing compared the key with the certificate. Every failure to listen counted as an input error.

**Fix.** The key signs a message that the certificate must verify. Plain HTTP beyond loopback needs `--behind-proxy`. A failure to listen exits with 1.

**Cost.** A gateway behind a proxy needs the new option.

**Test.** In `GatewayTest`: `refusesToStartWithTheKeyOfAnotherCertificate`, `refusesPlainHttpOnAnAddressThatIsNotLoopback` and `exitsWithOneWhileItsPortIsInUse`.
