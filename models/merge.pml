/*
 * The merge: the rules of MergeRules, CommitTracker and CutDispatcher. See docs/protocol.md.
 *
 * A cluster is one participant, since its headers are certified. The model allows more than the
 * implementation does: a header may import any header of each other chain, or none, and may move to
 * any later term, which covers all complaints, delays, crashes and partitions. It checks that the
 * committed cuts form one sequence. It does not model which batches a cut covers.
 *
 * Only the acceptors of a network epoch coordinate and count; see journal/acceptors.md. Every region
 * executes and issues receipts, so executedCut stands for the replicas of all regions. A demoted or
 * retired acceptor may continue in the old network epoch for any time.
 */

#include "regions.h"

#ifndef CLUSTER_COUNT
#define CLUSTER_COUNT 3         /* determines the defaults of ACCEPTORS and REGION_COUNT */
#endif
#ifndef TERM_COUNT
#define TERM_COUNT 3            /* in each network epoch */
#endif
#ifndef CUTS_PER_TERM
#define CUTS_PER_TERM 2
#endif
#ifndef EPOCH_CHANGE
#define EPOCH_CHANGE 0          /* 1: any cut may order the change to NEXT_ACCEPTORS */
#endif
#ifndef REGION_COUNT
#define REGION_COUNT (CLUSTER_COUNT + EPOCH_CHANGE)
#endif
#ifndef ACCEPTORS
#define ACCEPTORS ((1 << CLUSTER_COUNT) - 1)
#endif
#ifndef NEXT_ACCEPTORS
#define NEXT_ACCEPTORS ((ACCEPTORS) << 1)
#endif
#ifndef RACING_ACCEPTORS
#define RACING_ACCEPTORS 0      /* if not 0, any cut may order this set instead, as by a retirement */
#endif
#ifndef NEXT_TERM_COUNT
#define NEXT_TERM_COUNT TERM_COUNT      /* may lower the count for the second network epoch */
#endif
#ifndef NON_ACCEPTOR_FIELDS
#define NON_ACCEPTOR_FIELDS 0   /* 1: non-acceptors' headers name any term and cut; 0: none */
#endif

#define NO_MUTATION                     0
#define NO_MAJORITY_AT_TERM             1
#define PARENT_IGNORES_IMPORTS          2
#define LOWER_TERM_ACCEPTED             3
#define TERMS_COUNTED_TOGETHER          4
#define PARENT_FROM_EARLIER_EPOCH       5
#define EARLIER_EPOCH_JOINS_TERM        6
#define EARLIER_EPOCH_COMMITS           7
#define EPOCH_ENTERED_BEFORE_COMMIT     8
#define NON_ACCEPTOR_COMMITS            9
#define NON_ACCEPTOR_COUNTS_ITSELF      10
#define NON_ACCEPTOR_JOINS_TERM         11
#define NON_ACCEPTOR_COORDINATES        12
#define PARENT_FROM_NON_ACCEPTOR        13
#define OLD_MAJORITY_SIZE               14
#define DEMOTED_REGION_COMMITS          15
#define NEXT_ACCEPTORS_COMMIT_CHANGE    16
#define CHANGE_WITHOUT_LAST_CUT         17
#define PROMOTED_REGION_KEEPS_CUT       18
#define HALF_IS_MAJORITY                19
#define OLD_ACCEPTORS_COMMIT            20
#define LOSING_CHANGE_APPLIED           21
#ifndef MUTATION
#define MUTATION NO_MUTATION
#endif

#define NO_GOAL                         0
#define COMMIT_AFTER_TERM_CHANGE        1
#define COMMIT_AFTER_BOTH_TERM_CHANGES  2
#define RACING_CHANGE_WINS              3
#define VOID_CUT_COMMITS                4
#define NON_ACCEPTOR_NAMES_LOST_CUT     5
#ifndef GOAL
#define GOAL NO_GOAL
#endif

#define IS_ACCEPTOR(c, epoch) CONTAINS(acceptors[epoch], c)
#define MAJORITY(regions) (MUTATION == HALF_IS_MAJORITY -> (SIZE(regions) + 1) / 2 : \
                           MAJORITY_SIZE((MUTATION == OLD_MAJORITY_SIZE -> acceptors[0] : (regions))))

/* Terms are numbered through both network epochs, and cuts through all terms; cut 0 is GENESIS. */
#define EPOCH(t) ((t) / TERM_COUNT)
#define TERM_IN_EPOCH(t) ((t) % TERM_COUNT)
#define COORDINATOR(t) coordinators[t]
#define FIRST_CUT(t) (1 + (t) * CUTS_PER_TERM)
#define CUT_TERM(x) (((x) - 1) / CUTS_PER_TERM)
#define CUT_EPOCH(x) EPOCH(CUT_TERM(x))
#define CUT_LIMIT FIRST_CUT((1 + EPOCH_CHANGE) * TERM_COUNT)
#define MAX_HEADER_COUNT (CUT_LIMIT + (1 + EPOCH_CHANGE) * TERM_COUNT)

/* A chain holds the headers that change its merge fields, after its origin. */
typedef Header { byte term; byte acceptedCut };
typedef Chain { byte height; Header headers[MAX_HEADER_COUNT] };
Chain chains[REGION_COUNT];
#define TIP(c) chains[c].headers[chains[c].height]

byte parentCut[CUT_LIMIT];
byte orderedAcceptors[CUT_LIMIT];       /* not 0 if the cut is the first on its path to order a change */
bit isVoid[CUT_LIMIT];          /* the cut descends from one that ends its network epoch */
bit isProposed[CUT_LIMIT];
byte executedCut;               /* the latest committed cut that is not void */
byte acceptors[2];              /* by network epoch; 0 until a region has entered it */
byte coordinators[2 * TERM_COUNT];
#define ENDS_EPOCH(x) (orderedAcceptors[x] != 0)

/* Used within one step only, and 0 between steps. */
Header imported[REGION_COUNT];
bit isImported[REGION_COUNT];
byte cluster, peer, height, term, acceptedCut, cut, ancestor, count;
bit accepts, isGoalReached;

#define IS_CUT(c, header) (header.acceptedCut > 0 && CUT_TERM(header.acceptedCut) == header.term && \
                           COORDINATOR(header.term) == (c))
#define IN_OWN_EPOCH(p) (isImported[p] && EPOCH(imported[p].term) == EPOCH(term))

/* The coordinators rotate through the acceptors. */
inline setAcceptors(epoch, regions) {
  assert(acceptors[epoch] == 0 || acceptors[epoch] == (regions));
  acceptors[epoch] = regions;
  peer = 0;
  for (count : 0 .. TERM_COUNT - 1) {
    do
    :: IS_ACCEPTOR(peer, epoch) || MUTATION == NON_ACCEPTOR_COORDINATES -> break
    :: else -> peer = (peer + 1) % REGION_COUNT
    od;
    coordinators[epoch * TERM_COUNT + count] = peer;
    peer = (peer + 1) % REGION_COUNT
  }
  peer = 0;
  count = 0
}

inline enterNetworkEpoch() {
  if
  :: MUTATION == EPOCH_ENTERED_BEFORE_COMMIT && ENDS_EPOCH(1) -> acceptedCut = 1
  :: ENDS_EPOCH(executedCut) -> acceptedCut = executedCut
  :: executedCut >= FIRST_CUT(TERM_COUNT) ->
     acceptedCut = executedCut;
     do
     :: acceptedCut >= FIRST_CUT(TERM_COUNT) -> acceptedCut = parentCut[acceptedCut]
     :: else -> break
     od
  :: else -> goto finishStep
  fi;
  ancestor = (MUTATION == LOSING_CHANGE_APPLIED -> NEXT_ACCEPTORS : orderedAcceptors[acceptedCut]);
  setAcceptors(1, ancestor);
  term = TERM_COUNT;
  if
  :: MUTATION == PROMOTED_REGION_KEEPS_CUT && !IS_ACCEPTOR(cluster, 0) && TIP(cluster).acceptedCut > acceptedCut ->
     acceptedCut = TIP(cluster).acceptedCut
  :: else
  fi
}

/* Once the term is chosen, a cluster that does not coordinate it reads only the coordinator. */
#define AFFECTS_FIELDS(p) (COORDINATOR(term) == cluster || COORDINATOR(term) == (p) || \
                           MUTATION == LOWER_TERM_ACCEPTED)

#define IS_READ(p) (IS_ACCEPTOR(p, EPOCH(term)) || MUTATION == NON_ACCEPTOR_JOINS_TERM || \
                    MUTATION == PARENT_FROM_NON_ACCEPTOR || COORDINATOR(term) == (p))

inline chooseImports() {
  for (peer : 0 .. REGION_COUNT - 1) {
    if
    :: peer != cluster && IS_READ(peer) && AFFECTS_FIELDS(peer) ->
       select (height : 0 .. chains[peer].height);
       imported[peer].term = chains[peer].headers[height].term;
       imported[peer].acceptedCut = chains[peer].headers[height].acceptedCut;
       isImported[peer] = 1;
       /* The header's term is chosen first, and is at least every imported term. */
       if
       :: imported[peer].term > term -> goto finishStep
       :: else
       fi
    :: else
    fi
  }
}

/*
 * Only an acceptor's header imports the cut that it names, so only that makes the new cut cover its parent.
 * No header needs to import the previous network epoch's last cut, so a cut may cover less than that parent.
 */
inline checkParentIsImported() {
  accepts = acceptedCut == TIP(cluster).acceptedCut || CUT_EPOCH(acceptedCut) < EPOCH(term);
  for (peer : 0 .. REGION_COUNT - 1) {
    accepts = accepts || IS_ACCEPTOR(peer, EPOCH(term)) && imported[peer].acceptedCut == acceptedCut
  }
  assert(accepts)
}

inline proposeCut() {
  cut = FIRST_CUT(term);
  do
  :: cut < FIRST_CUT(term + 1) && isProposed[cut] -> cut++
  :: cut == FIRST_CUT(term + 1) -> goto finishStep
  :: else -> break
  od;
  for (peer : 0 .. REGION_COUNT - 1) {
    if
    :: MUTATION != PARENT_IGNORES_IMPORTS && imported[peer].acceptedCut > acceptedCut &&
       (IS_ACCEPTOR(peer, EPOCH(term)) || MUTATION == PARENT_FROM_NON_ACCEPTOR) &&
       (IN_OWN_EPOCH(peer) || MUTATION == PARENT_FROM_EARLIER_EPOCH) ->
       acceptedCut = imported[peer].acceptedCut
    :: else
    fi
  }
  checkParentIsImported();
  isProposed[cut] = 1;
  parentCut[cut] = acceptedCut;
  isVoid[cut] = EPOCH(term) == 0 && MUTATION != CHANGE_WITHOUT_LAST_CUT &&
                (isVoid[acceptedCut] || ENDS_EPOCH(acceptedCut));
  if
  :: EPOCH_CHANGE && EPOCH(term) == 0 && !isVoid[cut] && !ENDS_EPOCH(acceptedCut) ->
     if
     :: orderedAcceptors[cut] = NEXT_ACCEPTORS
     :: (RACING_ACCEPTORS) != 0 -> orderedAcceptors[cut] = RACING_ACCEPTORS
     fi
  :: true
  fi;
  acceptedCut = cut
}

/* MergeRules.computeFields */
inline computeFields() {
  count = 1;
  for (peer : 0 .. REGION_COUNT - 1) {
    count = count + (isImported[peer] && TERM_IN_EPOCH(imported[peer].term) == TERM_IN_EPOCH(term) &&
                     (IS_ACCEPTOR(peer, EPOCH(term)) || MUTATION == NON_ACCEPTOR_JOINS_TERM) &&
                     (IN_OWN_EPOCH(peer) || MUTATION == EARLIER_EPOCH_JOINS_TERM))
  }
  if
  :: COORDINATOR(term) == cluster &&
     (count >= MAJORITY(acceptors[EPOCH(term)]) || MUTATION == NO_MAJORITY_AT_TERM) ->
     proposeCut()
  :: else ->
     for (peer : 0 .. REGION_COUNT - 1) {
       if
       /* Imports never decrease, so neither does the coordinator's newest imported cut. */
       :: IN_OWN_EPOCH(peer) && IS_CUT(peer, imported[peer]) && imported[peer].acceptedCut > acceptedCut &&
          (imported[peer].term == term || MUTATION == LOWER_TERM_ACCEPTED) ->
          acceptedCut = imported[peer].acceptedCut
       :: else
       fi
     }
  fi
}

#define HEADER chains[peer].headers[height]
#define COUNTS_FOR_CUT (HEADER.acceptedCut > 0 && ( \
  (HEADER.acceptedCut >= cut && EPOCH(HEADER.term) == CUT_EPOCH(cut) && \
   (CUT_TERM(HEADER.acceptedCut) == CUT_TERM(cut) || MUTATION == TERMS_COUNTED_TOGETHER)) || \
  (MUTATION == EARLIER_EPOCH_COMMITS && HEADER.acceptedCut + TERM_COUNT * CUTS_PER_TERM == cut)))

#define COUNTED_REGIONS (MUTATION == NEXT_ACCEPTORS_COMMIT_CHANGE && ENDS_EPOCH(cut) -> \
                         orderedAcceptors[cut] : acceptors[(MUTATION == OLD_ACCEPTORS_COMMIT -> 0 : CUT_EPOCH(cut))])
#define IS_COUNTED(p) (CONTAINS(COUNTED_REGIONS, p) || MUTATION == NON_ACCEPTOR_COMMITS || \
                       (MUTATION == DEMOTED_REGION_COMMITS && IS_ACCEPTOR(p, 0)))

/* CommitTracker: counts the acceptors of the cut's network epoch that have accepted it. */
inline countAcceptances() {
  count = MUTATION == NON_ACCEPTOR_COUNTS_ITSELF && SIZE(COUNTED_REGIONS) < REGION_COUNT;
  for (peer : 0 .. REGION_COUNT - 1) {
    accepts = 0;
    for (height : 1 .. chains[peer].height) { accepts = accepts || COUNTS_FOR_CUT }
    count = count + (accepts && IS_COUNTED(peer))
  }
}

/* CutDispatcher: of any two cuts that are executed, one is an ancestor of the other. */
inline executeCut() {
  acceptedCut = cut;
  do
  :: isVoid[acceptedCut] -> acceptedCut = parentCut[acceptedCut]
  :: else -> break
  od;
  ancestor = acceptedCut;
  do
  :: ancestor >= FIRST_CUT(TERM_COUNT) -> ancestor = parentCut[ancestor]
  :: else -> break
  od;
  assert(ancestor == acceptedCut || ENDS_EPOCH(ancestor));
  assert(ancestor == acceptedCut || orderedAcceptors[ancestor] == acceptors[1]);
  ancestor = (acceptedCut > executedCut -> acceptedCut : executedCut);
  term = (acceptedCut > executedCut -> executedCut : acceptedCut);
  executedCut = ancestor;
  do
  :: ancestor > term -> ancestor = parentCut[ancestor]
  :: else -> break
  od;
  assert(ancestor == term)
}

/* Called for each committed cut. With TERM_COUNT=2 and CUTS_PER_TERM=1, cut n belongs to term n - 1. */
inline checkGoal() {
  isGoalReached =
    GOAL == COMMIT_AFTER_TERM_CHANGE && CUT_TERM(cut) > 0 && parentCut[cut] > 0 ||
    GOAL == COMMIT_AFTER_BOTH_TERM_CHANGES && cut == 4 && parentCut[4] == 3 && parentCut[3] == 2 ||
    GOAL == RACING_CHANGE_WINS && CUT_EPOCH(cut) == 1 && orderedAcceptors[1] == (NEXT_ACCEPTORS) &&
      acceptors[1] == (RACING_ACCEPTORS) ||
    GOAL == VOID_CUT_COMMITS && isVoid[cut] && executedCut >= FIRST_CUT(TERM_COUNT) ||
    GOAL == NON_ACCEPTOR_NAMES_LOST_CUT && cut == 2 && parentCut[2] == 0 &&
      !IS_ACCEPTOR(REGION_COUNT - 1, 0) && TIP(REGION_COUNT - 1).acceptedCut == 1;
  assert(!isGoalReached)
}

inline executeCommittedCuts() {
  for (cut : 1 .. CUT_LIMIT - 1) {
    if
    :: isProposed[cut] ->
       countAcceptances();
       if
       :: count >= MAJORITY(COUNTED_REGIONS) -> executeCut(); checkGoal()
       :: else
       fi
    :: else
    fi
  }
}

inline appendHeader() {
  chains[cluster].height++;
  TIP(cluster).term = term;
  TIP(cluster).acceptedCut = acceptedCut;
  executeCommittedCuts()
}

/* A non-acceptor is exempt from the import rule and the merge rule. Only its newest header is kept. */
inline appendNonAcceptorHeader() {
  select (cut : 0 .. CUT_LIMIT - 1);
  if
  :: NON_ACCEPTOR_FIELDS && (cut == 0 || isProposed[cut] && CUT_EPOCH(cut) == EPOCH(term)) ->
     d_step {
       chains[cluster].height = chains[cluster].height +
                                (chains[cluster].height == 0 || IS_ACCEPTOR(cluster, EPOCH(TIP(cluster).term)));
       TIP(cluster).term = term;
       TIP(cluster).acceptedCut = cut;
       executeCommittedCuts();
       skip
     }
  :: else
  fi
}

init {
  d_step { setAcceptors(0, ACCEPTORS) }
  do
  :: atomic {
       select (cluster : 0 .. REGION_COUNT - 1);
       term = TIP(cluster).term;
       acceptedCut = TIP(cluster).acceptedCut;
       if
       :: EPOCH_CHANGE && EPOCH(term) == 0 -> enterNetworkEpoch()
       :: true
       fi;
       do
       :: TERM_IN_EPOCH(term) < (EPOCH(term) == 0 -> TERM_COUNT : NEXT_TERM_COUNT) - 1 -> term++
       :: break
       od;
       if
       :: IS_ACCEPTOR(cluster, EPOCH(term)) || COORDINATOR(term) == cluster
       :: else -> appendNonAcceptorHeader(); goto finishStep
       fi;
       chooseImports();
       computeFields();
       if
       :: term != TIP(cluster).term || acceptedCut != TIP(cluster).acceptedCut ->
          d_step { appendHeader(); skip }
       :: else
       fi;
finishStep:
       skip;
       d_step {
         for (peer : 0 .. REGION_COUNT - 1) {
           imported[peer].term = 0; imported[peer].acceptedCut = 0; isImported[peer] = 0
         }
         cluster = 0; peer = 0; height = 0; term = 0; acceptedCut = 0;
         cut = 0; ancestor = 0; count = 0; accepts = 0
       }
     }
  od
}
