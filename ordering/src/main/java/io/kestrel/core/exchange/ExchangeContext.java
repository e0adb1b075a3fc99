package io.kestrel.core.exchange;

import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.WideAreaPayloads;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.ToIntFunction;

/**
 * What the followers of all chains share.
 *
 * @param countOpenFetches how many chains have an open fetch from a peer
 * @param hasFetchBudget whether a remote chain may start a fetch
 * @param isLinkLimited whether a cluster's local relay reports a link without spare capacity
 * @param scheduleRepair has the followers that lack a batch updated, no sooner than the given time
 */
record ExchangeContext(
    WideAreaPayloads payloads,
    SigningContext signing,
    ChainStore chains,
    PeerDirectory directory,
    ExchangeTiming timing,
    LagTracker lag,
    WarmUpTracker warmUp,
    BatchUrgency urgency,
    RoundTripTable roundTrips,
    LocalSpreader spreader,
    ToIntFunction<PublicKey> countOpenFetches,
    BooleanSupplier hasFetchBudget,
    IntPredicate isLinkLimited,
    LongConsumer scheduleRepair,
    Environment environment) {}
