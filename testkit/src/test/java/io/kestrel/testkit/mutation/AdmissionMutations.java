package io.kestrel.testkit.mutation;

import java.util.List;

/** The injected bugs in admission. */
final class AdmissionMutations {
  private AdmissionMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "admission: a client of 0.5.0 gets a share",
            "core.api.admission.AdmissionGate",
            "if (acceptsShare) {",
            "if (true) {",
            createDetector("stopsReadingOnlyTheSessionThatIgnoresItsShare"),
            "shares"),
        new Mutation(
            "admission: a session that ignores its share is read",
            "core.api.admission.AdmissionGate",
            "session.getPermissions().banks().size() == 1",
            "false",
            createDetector("stopsReadingOnlyTheSessionThatIgnoresItsShare"),
            "the pause"),
        new Mutation(
            "admission: the end of an overload is not announced",
            "core.api.admission.AdmissionGate",
            "announcer.announceEnd();",
            "",
            createDetector("announcesAShareOnlyToTheSessionThatNeedsItAndEndsIt"),
            "a credit in the last share"),
        new Mutation(
            "admission: answers to reservations wait behind payments",
            "core.api.admission.BankFlow",
            "RequestCost.answersReservations(request)",
            "false",
            createDetector("answerToAReservationOvertakesThePaymentsOfItsBank"),
            "the commit's receipts in less than 600 ms"));
  }

  private static Detector createDetector(String methodName) {
    return Detector.create("simulator.AdmissionGateTest", methodName);
  }
}
