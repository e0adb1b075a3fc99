package io.kestrel.tools;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StagePort;
import io.kestrel.ledger.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.kestrel");

  private static final String[] DETERMINISTIC_PACKAGES = {
    "io.kestrel.core..", "io.kestrel.consensus..", "io.kestrel.ledger.."
  };

  private static final String SDK_IMPLEMENTATION_PATTERN =
      "io\\.kestrel\\.client\\.internal\\.((feed|lookup|operator|read|settlement|submission)\\.)?[^.]+";

  private static final List<String> SHARED_PACKAGES =
      List.of("runtime", "store", "deduplication", "stage");

  /** A package uses only the shared ones, and the earlier ones of its own stage. */
  private static final Map<StageId, List<String>> PACKAGES_BY_STAGE =
      Map.of(
          StageId.ORDERING,
          List.of(
              "chain",
              "merge",
              "deadline",
              "verification",
              "admission",
              "command",
              "pool",
              "compact",
              "proposal",
              "failover",
              "exchange",
              "membership",
              "adapter",
              "health",
              "apiadapter"),
          StageId.EXECUTION,
          List.of("sync", "archive", "execution", "divergence"),
          StageId.API,
          List.of("api"));

  private static final Map<String, Set<String>> NONDETERMINISTIC_MEMBERS =
      Map.of(
          "java.lang.System",
              Set.of("currentTimeMillis", "nanoTime", "identityHashCode", "getenv", "getProperty"),
          "java.lang.Math", Set.of("random"),
          "java.time.Instant", Set.of("now"),
          "java.util.UUID", Set.of("randomUUID"),
          "java.util.Collection", Set.of("parallelStream"),
          "java.util.List", Set.of("parallelStream"),
          "java.util.random.RandomGenerator", Set.of("getDefault", "of"));

  @ParameterizedTest
  @CsvSource({
    "protocol, protocol",
    "consensus, protocol|consensus",
    "ledger, protocol|ledger",
    "core, protocol|consensus|ledger|core",
    "storage, protocol|ledger|core|storage",
    "client, protocol|client",
    "support, protocol|support",
    // A bank's modules use no code of the replica.
    "command, protocol|client|support|command",
    "gateway, protocol|client|support|command|paymentfiles|gateway",
    "paymentfiles, protocol|client|support|command|paymentfiles",
    "mailbox, protocol|client|support|command|mailbox",
    "auditor, protocol|ledger|core|storage|support|server|client|command|auditor",
    "server, protocol|consensus|ledger|core|storage|support|server",
    "cli, protocol|consensus|ledger|core|storage|support|server|client|command|gateway|paymentfiles|mailbox|auditor|cli",
    "testkit, protocol|consensus|ledger|core|storage|support|server|client|testkit"
  })
  void moduleUsesOnlyLowerModules(String module, String allowedModules) {
    noClasses()
        .that()
        .resideInAPackage("io.kestrel." + module + "..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("io\\.kestrel\\.(?!(" + allowedModules + ")\\.).*")
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    // The SDK's released package has both the entry points and the types that they return.
    slices()
        .matching("io.kestrel.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(
            nameMatching(SDK_IMPLEMENTATION_PATTERN),
            resideInAnyPackage("io.kestrel.client", "io.kestrel.client.internal"))
        .check(CLASSES);
  }

  @ParameterizedTest
  @EnumSource
  void stageUsesOnlySharedPackagesAndItsOwnEarlierOnes(StageId stage) {
    List<String> names = new ArrayList<>(SHARED_PACKAGES);
    names.addAll(PACKAGES_BY_STAGE.get(stage));
    for (int index = 0; index < names.size(); index++) {
      noClasses()
          .that()
          .resideInAnyPackage(getCorePackages(names.subList(index, index + 1)))
          .should()
          .dependOnClassesThat(
              resideInAnyPackage("io.kestrel.core..")
                  .and(not(resideInAnyPackage(getCorePackages(names.subList(0, index + 1))))))
          .check(CLASSES);
    }
  }

  @Test
  void everyPackageOfTheReplicaHasAStage() {
    List<String> names = new ArrayList<>(SHARED_PACKAGES);
    PACKAGES_BY_STAGE.values().forEach(names::addAll);
    names.add("replica");

    classes()
        .that()
        .resideInAPackage("io.kestrel.core..")
        .should()
        .resideInAnyPackage(getCorePackages(names))
        .check(CLASSES);
  }

  @ParameterizedTest
  @EnumSource(names = {"ORDERING", "API"})
  void onlyExecutionUsesTheLedger(StageId stage) {
    noClasses()
        .that()
        .resideInAnyPackage(getCorePackages(PACKAGES_BY_STAGE.get(stage)))
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Ledger.class)
        .check(CLASSES);
  }

  @Test
  void stagesShareNoMutableField() {
    fields()
        .that()
        .areStatic()
        .and()
        .areDeclaredInClassesThat()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .or()
        .areDeclaredInClassesThat(
            resideInAnyPackage("io.kestrel.core.stage").and(not(belongToAnyOf(StagePort.class))))
        .should()
        .beFinal()
        .check(CLASSES);
  }

  @Test
  void stateMachinesUseNoThreadsFilesSocketsOrOwnRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.nio.file..",
            "java.nio.channels..",
            "java.net..",
            "io.netty..",
            "io.grpc..",
            "org.rocksdb..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.(lang\\.Thread|io\\.(File.*|RandomAccessFile)|time\\.Clock|security\\.SecureRandom"
                + "|util\\.(Timer|Random|SplittableRandom|IdentityHashMap|WeakHashMap)"
                + "|util\\.concurrent\\.(.+Executor.*|Executor.+|ForkJoin.*|ThreadLocalRandom|CompletableFuture))")
        .check(CLASSES);
  }

  @Test
  void stateMachinesReadNoClockAndNoEnvironment() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "the target is nondeterministic", ArchitectureTest::isNondeterministic))
        .check(CLASSES);
  }

  private static boolean isNondeterministic(JavaAccess<?> access) {
    return NONDETERMINISTIC_MEMBERS
        .getOrDefault(access.getTargetOwner().getName(), Set.of())
        .contains(access.getName());
  }

  private static String[] getCorePackages(List<String> names) {
    return names.stream().map(name -> "io.kestrel.core." + name + "..").toArray(String[]::new);
  }
}
