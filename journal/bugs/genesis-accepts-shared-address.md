# `genesis` accepted four voters with one address

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After four copies of one `kestrel init` command line, `kestrel genesis` wrote a genesis whose region could have no quorum.

**Cause.** It compared the members' names and keys, but not their addresses.

**Fix.** `kestrel genesis` and the check of `add_region` refuse two members with one address. Existing genesis files stay valid. A later member may still reuse an address, as the replacement of a failed machine does.

**Cost.** None.

**Test.** `ApiLimitTest.refusesARegionWhoseMembersShareAnAddress`, `GenesisCommandTest.refusesVotersThatShareAnAddress`.
