# The dashboard served any address without a login

**Found by** an independent, model-run test of the operators' tools.

**Cause.** Only the manual said that another `--listen` address needs a proxy.

**Fix.** An address other than loopback is refused without `--behind-proxy`. That option also admits any `Host` header: at first, a proxy on the same machine that forwarded the public name got 403.

**Cost.** A deployment on such an address must add the option.

**Test.** `dashboard.test.js`, "refuses an address other than loopback without --behind-proxy" and "accepts the public host name with --behind-proxy".
