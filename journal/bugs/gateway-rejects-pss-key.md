# The gateway rejected an RSA-PSS key

**Found by** an independent, model-run test of the gateway's start.

**Symptom.** A valid PKCS #8 key was reported as no PEM file.

**Cause.** Netty's parser tries only RSA, DSA and EC.

**Fix.** The key is read with the algorithm of its certificate.

**Cost.** None.

**Test.** `GatewayTest.servesHttpsWithEachKeyAlgorithm`.
