/*
 * The merge: the rules of MergeRules, CommitTracker and CutExecutor. See docs/protocol.md.
 *
 * A cluster is one participant, since its headers are certified. The model allows more than the
 * implementation does: a header may import any header of each other chain, or none, and may move to
 * any later term, which covers all complaints, delays, crashes and partitions. It checks that the
 * committed cuts form one sequence. It does not model which batches a cut covers.
 *
 * With VOTES, a cluster may also accept a cut of its term without a header. Its headers of later
 * terms then import that cut, which acceptance.pml checks, and so does whoever imports them.
 */

#ifndef CLUSTER_COUNT
#define CLUSTER_COUNT 3         /* in each network epoch */
#endif
#ifndef TERM_COUNT
#define TERM_COUNT 3            /* in each network epoch */
#endif
#ifndef CUTS_PER_TERM
#define CUTS_PER_TERM 2
#endif
#ifndef EPOCH_CHANGE
#define EPOCH_CHANGE 0          /* 1: any cut may order the replacement of cluster 0 */
#endif
#ifndef VOTES
#define VOTES 0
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
#define VOTED_CUT_NOT_IMPORTED          9
#define VOTE_IN_LEFT_TERM               10
#ifndef MUTATION
#define MUTATION NO_MUTATION
#endif

#define MAJORITY (CLUSTER_COUNT / 2 + 1)
#define CHAIN_COUNT (CLUSTER_COUNT + EPOCH_CHANGE)
#define IS_MEMBER(c, epoch) ((c) >= (epoch) && (c) < (epoch) + CLUSTER_COUNT)

/* Terms are numbered through both network epochs, and cuts through all terms; cut 0 is GENESIS. */
#define EPOCH(t) ((t) / TERM_COUNT)
#define TERM_IN_EPOCH(t) ((t) % TERM_COUNT)
#define COORDINATOR(t) (EPOCH(t) + TERM_IN_EPOCH(t) % CLUSTER_COUNT)
#define FIRST_CUT(t) (1 + (t) * CUTS_PER_TERM)
#define CUT_TERM(x) (((x) - 1) / CUTS_PER_TERM)
#define CUT_EPOCH(x) EPOCH(CUT_TERM(x))
#define CUT_LIMIT FIRST_CUT((1 + EPOCH_CHANGE) * TERM_COUNT)
#define MAX_HEADER_COUNT (CUT_LIMIT + (1 + EPOCH_CHANGE) * TERM_COUNT)

/* A chain holds the headers that change its merge fields, after its origin. */
typedef Header { byte term; byte acceptedCut };
typedef Chain { byte height; Header headers[MAX_HEADER_COUNT] };
Chain chains[CHAIN_COUNT];
#define TIP(c) chains[c].headers[chains[c].height]

byte parentCut[CUT_LIMIT];
bit endsEpoch[CUT_LIMIT];       /* the cut is the first on its path to order the change */
bit isVoid[CUT_LIMIT];          /* the cut descends from one that ends its network epoch */
bit isProposed[CUT_LIMIT];
byte votingClusters[CUT_LIMIT]; /* the set of clusters in which a quorum has voted for the cut */
byte executedCut;               /* the latest committed cut that is not void */

/* Used within one step only, and 0 between steps. */
Header imported[CHAIN_COUNT];
bit isImported[CHAIN_COUNT];
byte cluster, peer, height, term, acceptedCut, cut, ancestor, count;
bit accepts;

#define IS_CUT(c, header) (header.acceptedCut > 0 && CUT_TERM(header.acceptedCut) == header.term && \
                           COORDINATOR(header.term) == (c))
#define IN_OWN_EPOCH(p) (isImported[p] && EPOCH(imported[p].term) == EPOCH(term))

inline enterNetworkEpoch() {
  if
  :: MUTATION == EPOCH_ENTERED_BEFORE_COMMIT && endsEpoch[1] -> acceptedCut = 1
  :: endsEpoch[executedCut] -> acceptedCut = executedCut
  :: executedCut >= FIRST_CUT(TERM_COUNT) ->
     acceptedCut = executedCut;
     do
     :: acceptedCut >= FIRST_CUT(TERM_COUNT) -> acceptedCut = parentCut[acceptedCut]
     :: else -> break
     od
  :: else -> goto finishStep
  fi;
  term = TERM_COUNT
}

/* Once the term is chosen, a cluster that does not coordinate it reads only the coordinator. */
#define AFFECTS_FIELDS(p) (COORDINATOR(term) == cluster || COORDINATOR(term) == (p) || \
                           MUTATION == LOWER_TERM_ACCEPTED)

inline chooseImports() {
  for (peer : 0 .. CHAIN_COUNT - 1) {
    if
    :: peer != cluster && IS_MEMBER(peer, EPOCH(term)) && AFFECTS_FIELDS(peer) ->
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

/* The import rule, as far as it concerns the cuts that were accepted by votes. */
inline requireVotedCuts() {
  for (cut : FIRST_CUT(EPOCH(term) * TERM_COUNT) .. FIRST_CUT(term) - 1) {
    for (peer : 0 .. CHAIN_COUNT - 1) {
      if
      :: (votingClusters[cut] >> peer & 1) && MUTATION != VOTED_CUT_NOT_IMPORTED &&
         (peer == cluster || imported[peer].term > CUT_TERM(cut)) &&
         COORDINATOR(CUT_TERM(cut)) != cluster &&
         imported[COORDINATOR(CUT_TERM(cut))].acceptedCut < cut -> goto finishStep
      :: else
      fi
    }
  }
}

inline proposeCut() {
  requireVotedCuts();
  cut = FIRST_CUT(term);
  do
  :: cut < FIRST_CUT(term + 1) && isProposed[cut] -> cut++
  :: cut == FIRST_CUT(term + 1) -> goto finishStep
  :: else -> break
  od;
  for (peer : 0 .. CHAIN_COUNT - 1) {
    if
    :: MUTATION != PARENT_IGNORES_IMPORTS && imported[peer].acceptedCut > acceptedCut &&
       (IN_OWN_EPOCH(peer) || MUTATION == PARENT_FROM_EARLIER_EPOCH) ->
       acceptedCut = imported[peer].acceptedCut
    :: else
    fi
  }
  isProposed[cut] = 1;
  parentCut[cut] = acceptedCut;
  isVoid[cut] = EPOCH(term) == 0 && (isVoid[acceptedCut] || endsEpoch[acceptedCut]);
  if
  :: EPOCH_CHANGE && EPOCH(term) == 0 && !isVoid[cut] -> endsEpoch[cut] = 1
  :: true
  fi;
  acceptedCut = cut
}

/* MergeRules.computeFields */
inline computeFields() {
  count = 1;
  for (peer : 0 .. CHAIN_COUNT - 1) {
    count = count + (isImported[peer] && TERM_IN_EPOCH(imported[peer].term) == TERM_IN_EPOCH(term) &&
                     (IN_OWN_EPOCH(peer) || MUTATION == EARLIER_EPOCH_JOINS_TERM))
  }
  if
  :: COORDINATOR(term) == cluster && (count >= MAJORITY || MUTATION == NO_MAJORITY_AT_TERM) ->
     proposeCut()
  :: else ->
     for (peer : 0 .. CHAIN_COUNT - 1) {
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

/* AcceptanceCollector: votes commit no cut that covers the end of the network epoch. */
#define COUNTS_VOTES (!endsEpoch[cut] && !isVoid[cut])

/* CommitTracker: counts the clusters of the cut's network epoch that have accepted it. */
inline countAcceptances() {
  count = 0;
  for (peer : CUT_EPOCH(cut) .. CUT_EPOCH(cut) + CLUSTER_COUNT - 1) {
    accepts = 0;
    for (height : 1 .. chains[peer].height) { accepts = accepts || COUNTS_FOR_CUT }
    for (ancestor : cut .. FIRST_CUT(CUT_TERM(cut) + 1) - 1) {
      accepts = accepts || (COUNTS_VOTES && (votingClusters[ancestor] >> peer & 1))
    }
    count = count + accepts
  }
}

/* CutExecutor: of any two cuts that are executed, one is an ancestor of the other. */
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
  assert(ancestor == acceptedCut || endsEpoch[ancestor]);
  ancestor = (acceptedCut > executedCut -> acceptedCut : executedCut);
  term = (acceptedCut > executedCut -> executedCut : acceptedCut);
  executedCut = ancestor;
  do
  :: ancestor > term -> ancestor = parentCut[ancestor]
  :: else -> break
  od;
  assert(ancestor == term)
}

inline executeCommittedCuts() {
  for (cut : 1 .. CUT_LIMIT - 1) {
    countAcceptances();
    if
    :: isProposed[cut] && count >= MAJORITY -> executeCut()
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

inline acceptByVotes() {
  select (cut : 1 .. CUT_LIMIT - 1);
  if
  :: isProposed[cut] && COORDINATOR(CUT_TERM(cut)) != cluster && IS_MEMBER(cluster, CUT_EPOCH(cut)) &&
     (CUT_TERM(cut) == term || MUTATION == VOTE_IN_LEFT_TERM) ->
     d_step { votingClusters[cut] = votingClusters[cut] | 1 << cluster; executeCommittedCuts(); skip }
  :: else
  fi
}

init {
  do
  :: atomic {
       select (cluster : 0 .. CHAIN_COUNT - 1);
       term = TIP(cluster).term;
       acceptedCut = TIP(cluster).acceptedCut;
       if
       :: EPOCH_CHANGE && EPOCH(term) == 0 && IS_MEMBER(cluster, 1) -> enterNetworkEpoch()
       :: IS_MEMBER(cluster, EPOCH(term))
       :: VOTES -> acceptByVotes(); goto finishStep
       fi;
       do
       :: TERM_IN_EPOCH(term) < TERM_COUNT - 1 -> term++
       :: break
       od;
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
         for (peer : 0 .. CHAIN_COUNT - 1) {
           imported[peer].term = 0; imported[peer].acceptedCut = 0; isImported[peer] = 0
         }
         cluster = 0; peer = 0; height = 0; term = 0; acceptedCut = 0;
         cut = 0; ancestor = 0; count = 0; accepts = 0
       }
     }
  od
}
