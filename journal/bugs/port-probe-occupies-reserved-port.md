# `dev up` found its reserved port in use

**Found by** an independent, model-run test, once, beside many other local networks.

**Symptom.** The bootstrap service could not listen on the port that `dev up` had reserved for it, and the command failed.

**Cause.** `PortReservations` bound a candidate port to see whether it was free, and only then tried its lock. So one network's search occupied, for a moment, a port that another had locked. That race is reproduced; the one failure was not traced to it.

**Fix.** It takes the lock first, and probes only a port that it has locked.

**Cost.** None. A sandbox that is down holds no locks, so another program can still take its ports.

**Test.** `PortReservationsTest`.
