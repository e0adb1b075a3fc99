/*
 * Acceptance by votes: the rules of AcceptanceGate and AcceptanceTally. See docs/protocol.md.
 *
 * One cluster of four voters and one cut. One voter is a liar that signs everything, and any leader
 * may request any vote. A voter may prepare several batches at a height, as in several views. One
 * of those with a quorum is certified; agreement.pml checks that it is only one. The batch at the
 * last height leaves the cut's term. The model checks that it imports the cut if a quorum ever
 * votes for the cut, which is what merge.pml assumes. An empty disk also stands for a new voter.
 */

#ifndef HEIGHT_COUNT
#define HEIGHT_COUNT 2
#endif
#ifndef POWER_LOSS_COUNT
#define POWER_LOSS_COUNT 0
#endif
#ifndef DISK_LOSS_COUNT
#define DISK_LOSS_COUNT 0       /* in addition to the liar */
#endif

#define NO_MUTATION                     0
#define BARRIER_WITHOUT_IMPORT          1
#define VOTE_AFTER_PREPARED_BARRIER     2
#define BARRIERS_COUNTED_TOGETHER       3
#define VOTE_BEFORE_FSYNC               4
#define VOTE_BEFORE_NONCE               5
#define LOGGED_CUT_FORGOTTEN            6
#define BARRIER_KEPT_AFTER_INSTALL      7
#define NONCE_IS_NO_BARRIER             8
#ifndef MUTATION
#define MUTATION NO_MUTATION
#endif

#define REPLICA_COUNT 3
#define HAS_QUORUM(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) >= 2)
#define UNKNOWN 7

/* A batch is a set of these flags. Height 0 is the barrier that entered the term. */
#define IMPORTS_CUT 1
#define BARRIER 2

byte certified[HEIGHT_COUNT + 1];
byte certifiedHeight;

/* The sets of correct voters: by height and batch, and by the barrier that their votes name. */
byte prepareVotes[4];                   /* of the height after certifiedHeight */
byte acceptanceVotes[HEIGHT_COUNT];

typedef Replica {
  unsigned height : 3;
  unsigned durableHeight : 3;
  unsigned barrierHeight : 3;
  unsigned preparedBarrierHeight : 3;
  unsigned nonceHeight : 3;             /* the first height that can hold it; 0 once it is certified */
  bit holdsCut;
  bit holdsCutDurably;
  bit hasVoted;
  bit awaitsNonce                       /* it cannot resume from its log */
};
Replica replicas[REPLICA_COUNT];
byte powerLossCount, diskLossCount;

/* Used within one step only, and 0 between steps. */
byte r, batch, index;

#define R replicas[r]

inline prepareBatch() {
  if
  :: (batch & IMPORTS_CUT -> R.holdsCut : !(certified[R.height] & IMPORTS_CUT)) &&
     ((batch & BARRIER) || R.height + 1 < HEIGHT_COUNT) &&
     (batch != BARRIER || !R.hasVoted || MUTATION == BARRIER_WITHOUT_IMPORT) ->
     prepareVotes[batch] = prepareVotes[batch] | (1 << r);
     R.preparedBarrierHeight = (batch & BARRIER -> R.height + 1 : R.preparedBarrierHeight)
  :: else
  fi
}

inline certifyBatch() {
  certifiedHeight++;
  certified[certifiedHeight] = batch;
  for (index : 0 .. 3) { prepareVotes[index] = 0 }
}

inline appendBatch() {
  R.height++;
  if
  :: certified[R.height] & BARRIER -> R.barrierHeight = R.height; R.hasVoted = 0
  :: else
  fi;
  if
  :: R.nonceHeight > 0 && R.height >= R.nonceHeight &&
     ((certified[R.height] & BARRIER) || MUTATION == NONCE_IS_NO_BARRIER) ->
     R.nonceHeight = 0;
     R.awaitsNonce = 0
  :: true
  fi
}

inline syncLog() {
  R.durableHeight = R.height;
  R.holdsCutDurably = R.holdsCut
}

inline voteForCut() {
  R.hasVoted = 1;
  if
  :: MUTATION != VOTE_BEFORE_FSYNC -> syncLog()
  :: else
  fi;
  index = (MUTATION == BARRIERS_COUNTED_TOGETHER -> 0 : R.barrierHeight);
  acceptanceVotes[index] = acceptanceVotes[index] | (1 << r)
}

inline restart() {
  R.height = R.durableHeight;
  R.holdsCut = R.holdsCutDurably;
  R.hasVoted = R.holdsCut && MUTATION != LOGGED_CUT_FORGOTTEN;
  R.preparedBarrierHeight = 0;
  R.nonceHeight = certifiedHeight + 1;
  R.barrierHeight = 0;
  for (index : 1 .. R.height) {
    R.barrierHeight = (certified[index] & BARRIER -> index : R.barrierHeight)
  }
}

init {
  do
  :: atomic {
       select (r : 0 .. REPLICA_COUNT - 1);
       select (batch : 0 .. 3);
       if
       :: R.height == certifiedHeight && R.height < HEIGHT_COUNT && !R.awaitsNonce -> prepareBatch()
       :: HAS_QUORUM(prepareVotes[batch]) -> certifyBatch()
       :: R.height < certifiedHeight -> appendBatch()
       :: R.height < certifiedHeight ->         /* a snapshot install */
          R.height++;
          R.barrierHeight = (MUTATION == BARRIER_KEPT_AFTER_INSTALL -> R.barrierHeight : UNKNOWN)
       :: R.holdsCut = 1
       :: R.holdsCut && R.height < HEIGHT_COUNT && R.barrierHeight != UNKNOWN &&
          (R.nonceHeight == 0 || MUTATION == VOTE_BEFORE_NONCE) &&
          (R.height >= R.preparedBarrierHeight || MUTATION == VOTE_AFTER_PREPARED_BARRIER) ->
          voteForCut()
       :: syncLog()
       :: powerLossCount < POWER_LOSS_COUNT -> powerLossCount++; restart()
       :: diskLossCount < DISK_LOSS_COUNT ->
          diskLossCount++;
          R.durableHeight = 0;
          R.holdsCutDurably = 0;
          R.awaitsNonce = 1;
          restart()
       fi;
       skip;
       d_step {
         for (index : 0 .. HEIGHT_COUNT - 1) {
           assert(certifiedHeight < HEIGHT_COUNT || !HAS_QUORUM(acceptanceVotes[index]) ||
                  (certified[HEIGHT_COUNT] & IMPORTS_CUT))
         }
         /* With no power loss ahead, an fsync is only a delay. */
         for (r : 0 .. REPLICA_COUNT - 1) {
           if
           :: powerLossCount == POWER_LOSS_COUNT -> syncLog()
           :: else
           fi
         }
         r = 0; batch = 0; index = 0
       }
     }
  od
}
