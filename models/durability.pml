/*
 * Durability across changes of the acceptors. See journal/acceptors.md for the rules.
 *
 * The committed cuts form one sequence, which merge.pml checks, so a cut is its index here. A region
 * holds a cut if f + 1 of its replicas have its batches in a synced log or its entries flushed.
 * Nothing else counts, so each state is checked as if all regions had just lost power.
 *
 * A destroyed region takes no further step, which the model allows any region. So destruction needs
 * no step either: a cut can be lost exactly if the bound on losses allows destroying all its holders.
 * Wiping released disks is a step, since the bound does not count that as a loss.
 */

#include "regions.h"

#ifndef REGION_COUNT
#define REGION_COUNT 4
#endif
#ifndef ACCEPTORS
#define ACCEPTORS (R0 + R1 + R2)    /* of network epoch 0 */
#endif
#ifndef NEXT_ACCEPTORS
#define NEXT_ACCEPTORS 0            /* the set that set_acceptors names; 0: every set */
#endif
#ifndef CUT_COUNT
#define CUT_COUNT 3
#endif
#ifndef CHANGE_COUNT
#define CHANGE_COUNT 1
#endif
#ifndef DOWN_REGIONS
#define DOWN_REGIONS 0              /* these fail at any time before the first command */
#endif
#ifndef ACTIVATIONS
#define ACTIVATIONS 0               /* 1: add_region may add an acceptor, without any poll */
#endif
#ifndef RELEASES
#define RELEASES 0                  /* 1: a retired region never returns, and its disks are wiped once released */
#endif

#define NO_MUTATION                     0
#define NON_ACCEPTOR_COUNTED            1
#define ACCEPTED_WITHOUT_BATCHES        2
#define DEMOTED_REGION_DROPS_CUTS       3
#define PROMOTED_WITHOUT_HISTORY        4
#define ONLY_PROMOTED_REGIONS_POLLED    5
#define RENEWED_AT_CHANGE               6
#define RENEWED_AT_FIRST_COMMIT         7
#define RENEWED_BEFORE_FLUSH            8
#define RENEWED_BY_LAST_CUT_ALONE       9
#define RENEWED_BY_ALL_REGIONS          10
#define RENEWED_BY_OLD_ACCEPTORS        11
#define RENEWED_FOR_EARLIER_CHANGE      12
#define CHANGE_ENDS_EARLIER_BOUND       13
#define NEW_BOUND_WAITS_FOR_RENEWAL     14
#define LIVE_MAJORITY_OF_OLD_ACCEPTORS  15
#define PENDING_CHANGE_IGNORED          16
#define RELEASED_BY_ALL_REGIONS         17
#define RELEASED_BY_ONE_ACCEPTOR        18
#define RELEASED_BY_OLD_ACCEPTORS       19
#define RELEASED_BEFORE_LAST_CUT        20
#define RENEWED_AT_ACTIVATION           21
#ifndef MUTATION
#define MUTATION NO_MUTATION
#endif

#define NO_GOAL                         0
#define DISJOINT_SET_RENEWED            1
#define NEW_BOUND_ALONE_LOSES_CUT       2
#define COMMIT_BY_ACCEPTOR_WITH_GAP     3
#define TWO_CHANGES_RENEWED_TOGETHER    4
#define DOWN_ACCEPTOR_REPLACED          5
#define RELEASED_BEFORE_RENEWAL         6
#ifndef GOAL
#define GOAL NO_GOAL
#endif

#define ALL_REGIONS ((1 << REGION_COUNT) - 1)

byte holders[CUT_COUNT + 1];        /* by cut, from 1 */
byte committedCount;
byte acceptances;                   /* the regions whose headers accept cut committedCount + 1 */
byte acceptors[CHANGE_COUNT + 1];   /* by network epoch */
byte startCut[CHANGE_COUNT + 1];    /* by network epoch: the last cut of the previous one */
byte epoch;                         /* the newest network epoch that any replica can have entered */
byte enteredEpoch[REGION_COUNT];
byte renewedEpoch;                  /* the bounds of renewedEpoch to epoch all apply */
byte pendingAcceptors;              /* the result of a certified command that has not executed */
byte pendingPolledCount;            /* the cuts that were confirmed for that command */
byte polledCount;                   /* the same, for the command that began the newest epoch */
byte downRegions;
byte pendingRetiredRegions;         /* this and the next three stay 0 without RELEASES */
byte retiredRegions;
byte retirementEpoch[REGION_COUNT]; /* the first network epoch without the region, or 0 */
byte wipedRegions;
bit isActivationPending;

/* Used within one step only, and 0 between steps. */
byte region, cut, index, regions, confirmations;
bit isTolerated, isGoalReached;

#define IS_LIVE(r) (!CONTAINS(downRegions | wipedRegions, r))
#define IS_WITHIN_BOUND(lost, e) HAS_MAJORITY(~(lost), acceptors[e])
#define OPEN_CUT (committedCount + 1)

/* Sets confirmations to the live regions that hold each cut from firstCut to lastCut. */
inline pollHistory(firstCut, lastCut) {
  confirmations = ALL_REGIONS & ~downRegions;
  for (cut : firstCut .. lastCut) { confirmations = confirmations & holders[cut] }
}

/* An acceptor's header follows the sync of all that the cut covers. Any other header syncs nothing. */
inline acceptCut() {
  committedCount < CUT_COUNT && enteredEpoch[region] == epoch &&
  (CONTAINS(acceptors[epoch], region) || MUTATION == NON_ACCEPTOR_COUNTED);
  if
  :: CONTAINS(acceptors[epoch], region) && (MUTATION != ACCEPTED_WITHOUT_BATCHES || acceptances == 0) ->
     holders[OPEN_CUT] = holders[OPEN_CUT] | 1 << region
  :: else
  fi;
  acceptances = acceptances | 1 << region
}

inline startNetworkEpoch() {
  epoch++;
  acceptors[epoch] = pendingAcceptors;
  startCut[epoch] = committedCount;
  polledCount = pendingPolledCount;
  pendingAcceptors = 0;
  pendingPolledCount = 0;
  for (region : 0 .. REGION_COUNT - 1) {
    retirementEpoch[region] = retirementEpoch[region] + epoch * CONTAINS(pendingRetiredRegions, region)
  }
  retiredRegions = retiredRegions | pendingRetiredRegions;
  pendingRetiredRegions = 0;
  assert(HAS_MAJORITY(~downRegions, acceptors[epoch]));
  /* Each region that set_acceptors promotes holds the cuts that were polled. */
  pollHistory(1, polledCount);
  assert((acceptors[epoch] & ~acceptors[epoch - 1] & ~confirmations) == 0 || polledCount == 0);
  if
  :: MUTATION == RENEWED_AT_CHANGE || MUTATION == RENEWED_AT_ACTIVATION && isActivationPending -> renewedEpoch = epoch
  :: MUTATION == CHANGE_ENDS_EARLIER_BOUND -> renewedEpoch = epoch - 1
  :: else
  fi;
  isActivationPending = 0
}

/* Any region may execute the cut and issue receipts from here on, without holding it. */
inline commitCut() {
  SIZE(acceptances) >= MAJORITY_SIZE(acceptors[epoch]);
  committedCount++;
  acceptances = 0;
  if
  :: MUTATION == RENEWED_AT_FIRST_COMMIT -> renewedEpoch = epoch
  :: else
  fi;
  if
  :: pendingAcceptors != 0 -> startNetworkEpoch()
  :: true
  fi
}

/* A flush or a backfill. A snapshot may have skipped any of the earlier cuts. */
inline storeCut() {
  committedCount > 0;
  select (cut : 1 .. committedCount);
  holders[cut] = holders[cut] | 1 << region
}

/* By execution without a flush, or by a snapshot, before which the region flushes what it holds. */
inline enterNetworkEpoch() {
  enteredEpoch[region] < epoch;
  enteredEpoch[region]++;
  if
  :: MUTATION == DEMOTED_REGION_DROPS_CUTS && !CONTAINS(acceptors[epoch], region) ->
     holders[startCut[epoch]] = holders[startCut[epoch]] & ~(1 << region)
  :: else
  fi
}

#define MAY_ORDER_COMMAND (epoch < CHANGE_COUNT && downRegions == (DOWN_REGIONS) && \
                           (pendingAcceptors == 0 || MUTATION == PENDING_CHANGE_IGNORED))
#define HAS_LIVE_MAJORITY(set) \
  HAS_MAJORITY(~downRegions, (MUTATION == LIVE_MAJORITY_OF_OLD_ACCEPTORS -> acceptors[epoch] : (set)))

/* set_acceptors, with or without retirements in the same command. */
inline orderAcceptorChange() {
  MAY_ORDER_COMMAND;
  if
  :: (NEXT_ACCEPTORS) != 0 -> regions = NEXT_ACCEPTORS
  :: else -> select (regions : 1 .. ALL_REGIONS)
  fi;
  pollHistory(1, committedCount);
  if
  :: HAS_LIVE_MAJORITY(regions) && (regions & retiredRegions) == 0 &&
     (MUTATION == PROMOTED_WITHOUT_HISTORY || (regions & ~acceptors[epoch] & ~confirmations) == 0) &&
     (MUTATION == ONLY_PROMOTED_REGIONS_POLLED || HAS_MAJORITY(confirmations, regions)) ->
     pendingAcceptors = regions;
     pendingPolledCount = committedCount
  :: else
  fi
}

/* retire_region of an acceptor. It needs no history, since the retired region may have had the only copy. */
inline orderRetirement() {
  MAY_ORDER_COMMAND && CONTAINS(acceptors[epoch], region);
  regions = acceptors[epoch] & ~(1 << region);
  if
  :: HAS_LIVE_MAJORITY(regions) ->
     pendingAcceptors = (pendingAcceptors == 0 -> regions : pendingAcceptors & ~(1 << region));
     pendingPolledCount = 0;
     pendingRetiredRegions = RELEASES << region
  :: else
  fi
}

/* One command may retire several regions, also beside set_acceptors. */
inline addRetirement() {
  RELEASES && pendingAcceptors != 0 && CONTAINS(acceptors[epoch], region) &&
  HAS_LIVE_MAJORITY(pendingAcceptors & ~(1 << region));
  pendingAcceptors = pendingAcceptors & ~(1 << region);
  pendingPolledCount = 0;
  pendingRetiredRegions = pendingRetiredRegions | 1 << region
}

/* A pending region needs no command to become active, so it may share a cut with any change. */
inline activateRegion() {
  ACTIVATIONS && epoch < CHANGE_COUNT && downRegions == (DOWN_REGIONS) && IS_LIVE(region) &&
  !CONTAINS(acceptors[epoch] | retiredRegions, region);
  pendingAcceptors = (pendingAcceptors == 0 -> acceptors[epoch] : pendingAcceptors) | 1 << region;
  pendingPolledCount = 0;
  isActivationPending = 1
}

/* HistoryHandover: the acceptors of any network epoch after the retirement confirm the history up to it. */
inline wipeRegion() {
  CONTAINS(retiredRegions & ~wipedRegions, region);
  select (index : retirementEpoch[region] .. epoch);
  pollHistory(1, startCut[retirementEpoch[region]] - (MUTATION == RELEASED_BEFORE_LAST_CUT));
  confirmations = confirmations & ~retiredRegions;
  regions = (MUTATION == RELEASED_BY_ALL_REGIONS -> ALL_REGIONS & ~retiredRegions :
             acceptors[(MUTATION == RELEASED_BY_OLD_ACCEPTORS -> retirementEpoch[region] - 1 : index)] &
             (MUTATION == RELEASED_BY_OLD_ACCEPTORS -> ~retiredRegions : ALL_REGIONS));
  if
  :: HAS_MAJORITY(confirmations, regions) || MUTATION == RELEASED_BY_ONE_ACCEPTOR && (confirmations & regions) != 0 ->
     wipedRegions = wipedRegions | 1 << region;
     for (cut : 1 .. CUT_COUNT) { holders[cut] = holders[cut] & ~(1 << region) }
     pollHistory(1, startCut[index]);
     isGoalReached = GOAL == RELEASED_BEFORE_RENEWAL && renewedEpoch < retirementEpoch[region] &&
                     !HAS_MAJORITY(confirmations, regions)
  :: else
  fi
}

/* The confirmations may arrive late, so index is any network epoch that has not been renewed. */
inline renewBound() {
  renewedEpoch < epoch;
  select (index : renewedEpoch + 1 .. epoch);
  if
  :: MUTATION == RENEWED_BY_LAST_CUT_ALONE -> pollHistory(startCut[index], startCut[index])
  :: MUTATION == RENEWED_FOR_EARLIER_CHANGE -> pollHistory(1, startCut[renewedEpoch + 1])
  :: MUTATION == RENEWED_BEFORE_FLUSH ->
     pollHistory(1, startCut[index] - 1);
     for (region : 0 .. REGION_COUNT - 1) {
       confirmations = confirmations & ~((enteredEpoch[region] < index) << region)
     }
  :: else -> pollHistory(1, startCut[index])
  fi;
  regions = (MUTATION == RENEWED_BY_ALL_REGIONS -> ALL_REGIONS :
             acceptors[index - (MUTATION == RENEWED_BY_OLD_ACCEPTORS)]);
  if
  :: HAS_MAJORITY(confirmations, regions) ->
     isGoalReached = GOAL == TWO_CHANGES_RENEWED_TOGETHER && index == renewedEpoch + 2;
     renewedEpoch = index
  :: else
  fi
}

inline checkCuts() {
  for (cut : 1 .. committedCount) {
    isTolerated = 1;
    for (index : renewedEpoch .. (MUTATION == NEW_BOUND_WAITS_FOR_RENEWAL -> renewedEpoch : epoch)) {
      isTolerated = isTolerated && IS_WITHIN_BOUND(holders[cut], index)
    }
    assert(!isTolerated);
    /* The cuts that were confirmed for set_acceptors need only the new bound, even before its renewal. */
    assert(cut > polledCount || !IS_WITHIN_BOUND(holders[cut], epoch));
    isGoalReached = isGoalReached || GOAL == NEW_BOUND_ALONE_LOSES_CUT && IS_WITHIN_BOUND(holders[cut], epoch)
  }
}

#define HAS_COMMITTED_AFTER_CHANGE (epoch > 0 && committedCount > startCut[epoch])

inline checkGoal() {
  isGoalReached = isGoalReached || HAS_COMMITTED_AFTER_CHANGE && (
    GOAL == DISJOINT_SET_RENEWED && renewedEpoch == epoch && (acceptors[0] & acceptors[epoch]) == 0 ||
    GOAL == COMMIT_BY_ACCEPTOR_WITH_GAP && (holders[committedCount] & holders[startCut[epoch]]) == 0 ||
    GOAL == DOWN_ACCEPTOR_REPLACED && renewedEpoch == epoch && (acceptors[epoch] & downRegions) == 0 &&
      SIZE(acceptors[epoch]) == SIZE(acceptors[0]));
  assert(!isGoalReached)
}

init {
  acceptors[0] = ACCEPTORS;
  do
  :: atomic {
       if
       :: select (region : 0 .. REGION_COUNT - 1);
          if
          :: IS_LIVE(region) ->
             if
             :: acceptCut()
             :: storeCut()
             :: enterNetworkEpoch()
             :: else
             fi
          :: orderRetirement()
          :: addRetirement()
          :: activateRegion()
          :: wipeRegion()
          :: else
          fi
       :: commitCut()
       :: orderAcceptorChange()
       :: renewBound()
       :: downRegions != (DOWN_REGIONS) -> downRegions = DOWN_REGIONS
       fi;
       d_step {
         checkCuts();
         checkGoal();
         region = 0; cut = 0; index = 0; regions = 0; confirmations = 0; isTolerated = 0
       }
     }
  od
}
