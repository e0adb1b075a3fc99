# One operator could read the balance of any account in debt

**Found by** an independent, model-run test of the replica's input checks.

**How it showed.** Seven unsigned dry runs, each with 1,024 descending credit limits, gave a debt to the cent, from the index of the failing operation.

**Cause.** The check of a command compared each limit with the live balance, for any operator, and left no trace.

**Fix.** No check before ordering makes that comparison, signed or not. Only execution does, so each probe takes the threshold of the network's operators, and is an entry that auditors see. That remainder is inherent: whoever sets a limit learns whether it took effect.

**Cost.** A limit below the debt is found only when the command executes, with `credit_limit_below_debt`.

**Test.** `ApiAuthorizationTest.checkOfACreditLimitRevealsNoDebt`, and `checkOfAClosureRevealsNoBalance` for the same check of a closing account.
