package io.kestrel.testkit.traffic;

import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** What the payee's bank does with a reservation. It follows from the reservation's ID alone. */
public enum ReservationAnswer {
  COMMIT,
  REJECTION,
  NONE;

  private static final double COMMIT_SHARE = 0.9;
  private static final double REJECTION_SHARE = 0.05;

  /** Returns the generator of the payee's choices about the transfer {@code id}. */
  public static RandomGenerator createRandom(UUID id) {
    return new SplittableRandom(id.getLeastSignificantBits());
  }

  /** Returns the answer, if this is the first draw from {@link #createRandom}. */
  public static ReservationAnswer drawAnswer(RandomGenerator random) {
    double draw = random.nextDouble();
    if (draw < COMMIT_SHARE) {
      return COMMIT;
    }
    return draw < COMMIT_SHARE + REJECTION_SHARE ? REJECTION : NONE;
  }
}
