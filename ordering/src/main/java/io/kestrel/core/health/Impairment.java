package io.kestrel.core.health;

/** How far a replica is impaired, in rising order. Its ordinal is part of the wire format. */
public enum Impairment {
  NONE,
  /** Its work queues up. The load can cause that, and a role would take its load along. */
  BACKLOG,
  /** Its machine is slow, or has a fault, whatever the load. */
  MACHINE
}
