# S3 requests went through the JVM's proxy

**Found by** an independent, model-run test of the public interfaces.

**Symptom.** With `-Dhttp.proxyHost`, signed requests reached that proxy.

**Cause.** Only the SDK's own look-up was off. The JDK's `ProxySelector` still applied.

**Fix.** Each connection is opened with `Proxy.NO_PROXY`.

**Cost.** A machine that reached its bucket only through that proxy needs a direct route.

**Test.** `S3BucketTest.proxyOfTheJvmIsNotConsulted`.
