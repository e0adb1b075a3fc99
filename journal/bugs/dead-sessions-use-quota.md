# Silently dropped sessions used up a bank's quota

**Found by** a model-run test that dropped the packets of 24 followers' connections.

**Symptom.** Nine followers lacked a new payment after 20 s, and one after 65 s.

**Cause.** A client replaces a silent connection after 8 s. A replica notices its death after 20 to 40 s, and until then counted it among the principal's 32 sessions.

**Options.** Shorter keepalives would disconnect banks whose event loop is overloaded. `TCP_USER_TIMEOUT` sees nothing behind a proxy. Neither was built.

**Fix.** A verified authentication at the limit evicts the principal's longest silent session, if that has sent nothing for 7 s. Only a session whose first credential is the principal's can be evicted.

**Cost.** An idle follower is silent too. A bank that really runs over 32 of them now sees them reconnect in turn, where the excess used to be refused.

**Test.** `ApiLimitTest.newSessionAtTheQuotaEvictsTheLongestSilentOne`.
