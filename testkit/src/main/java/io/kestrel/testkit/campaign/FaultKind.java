package io.kestrel.testkit.campaign;

/** What a random scenario can do to the network. Each seed enables its own subset. */
enum FaultKind {
  CRASH,
  CRASH_LEADER,
  POWER_LOSS,
  REGION_POWER_LOSS,
  TOTAL_POWER_LOSS,
  PAUSE,
  PERIODIC_PAUSE,
  CPU_STARVATION,
  STAGE_STALL,
  STAGE_LAG,
  ISOLATION,
  PARTITION,
  BROKEN_LINKS,
  MESSAGE_NOISE,
  CLOCK_STEP,
  SLOW_DISK,
  HUNG_DISK,
  FULL_DISK,
  EMPTY_DISK,
  OLD_DISK,
  CORRUPT_DISK,
  LIE,
  COLLUSION,
  TWINS,
  LYING_BANK,
  BURST,
  MEMBER_CHANGE,
  REGION_CHANGE
}
