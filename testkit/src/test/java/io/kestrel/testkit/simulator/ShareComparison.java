package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.ClientSettings;
import io.kestrel.client.ClientStatistics;
import io.kestrel.core.runtime.ShareMechanism;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Prints the comparison of journal/admission.md. It is no test; run it by name, with the arguments
 * {@code MECHANISM BANK_COUNT CAPACITY LOAD_FACTOR [killed-leader|ignoring|batched]}.
 */
final class ShareComparison {
  private static final int PERIOD_SECONDS = 5;

  private ShareComparison() {}

  public static void main(String[] arguments) {
    int capacity = Integer.parseInt(arguments[2]);
    int rate = (int) (capacity * Double.parseDouble(arguments[3]));
    String variant = arguments.length > 4 ? arguments[4] : "";
    OverloadScenario scenario = new OverloadScenario(Integer.parseInt(arguments[1]), capacity / 10);
    scenario.simulation.setShareMechanism(ShareMechanism.valueOf(arguments[0]));
    scenario.setIgnoringBanks(index -> variant.equals("ignoring") && index % 2 == 1);
    scenario.start(
        variant.equals("batched") ? ClientSettings.DEFAULT : OverloadScenario.UNBATCHED,
        /* signaturesPerSecond= */ capacity / 2);
    scenario.runLoad(capacity / 2, 3);

    List<Long> goodputs = new ArrayList<>();
    int stepIndex = scenario.payments.size();
    goodputs.add(scenario.runLoad(rate, PERIOD_SECONDS));
    int steadyIndex = scenario.payments.size();
    goodputs.add(scenario.runLoad(rate, PERIOD_SECONDS));
    if (variant.equals("killed-leader")) {
      requireNonNull(scenario.simulation.findLeader(0)).kill();
    }
    goodputs.add(scenario.runLoad(rate, PERIOD_SECONDS));
    scenario.runLoad(capacity / 2, 3);
    int recoveredIndex = scenario.payments.size();
    scenario.runLoad(capacity / 2, 1);
    scenario.simulation.runFor(Duration.ofSeconds(variant.equals("ignoring") ? 30 : 5));

    Predicate<OverloadScenario.Payment> isCompliant =
        payment -> !variant.equals("ignoring") || payment.bankIndex % 2 == 0;
    Predicate<OverloadScenario.Payment> isSaved = isCompliant.and(payment -> payment.isSaved);
    Predicate<OverloadScenario.Payment> isSmall = isCompliant.and(scenario::isOfSmallBank);
    System.out.printf(
        "%s: goodput=%s p99Millis=%d steadyP50Millis=%d steadyP99Millis=%d maxMillis=%d"
            + " smallP99Millis=%d smallUnsaved=%d recoveredMaxMillis=%d refused=%d saved=%d"
            + " shareFrames=%d resends=%d notAdmitted=%d viewChanges=%d%n",
        String.join(" ", arguments),
        goodputs,
        scenario.findLatency(0.99, stepIndex, isSaved).toMillis(),
        scenario.findLatency(0.5, steadyIndex, isSaved).toMillis(),
        scenario.findLatency(0.99, steadyIndex, isSaved).toMillis(),
        scenario.findLatency(1, 0, isCompliant).toMillis(),
        scenario.findLatency(0.99, stepIndex, isSmall).toMillis(),
        scenario.countPayments(isSmall.and(payment -> !payment.isSaved)),
        scenario.findLatency(1, recoveredIndex, isCompliant).toMillis(),
        scenario.countPayments(isCompliant.and(payment -> !payment.isSaved)),
        scenario.countPayments(isSaved),
        scenario.getShareFrameCount(),
        scenario.sumStatistics(ClientStatistics::failoverCount),
        scenario.simulation.getLog().getCount("request_not_admitted"),
        scenario.simulation.getLog().getCount("view_changed"));
  }
}
