package io.kestrel.testkit.workload;

import static io.kestrel.testkit.workload.WorkloadParser.MAX_REGIONS;
import static io.kestrel.testkit.workload.WorkloadParser.MAX_REPLICAS;
import static io.kestrel.testkit.workload.WorkloadParser.MAX_SECONDS;
import static io.kestrel.testkit.workload.WorkloadParser.MIN_REPLICAS;
import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.command.RotationOperation;
import io.kestrel.protocol.command.RotationPolicy;
import io.kestrel.support.TomlValue;
import io.kestrel.testkit.fixture.StateCorruption;
import io.kestrel.testkit.workload.Action.Disk;
import io.kestrel.testkit.workload.Action.Effect;
import io.kestrel.testkit.workload.Action.OnReplicas;
import io.kestrel.testkit.workload.Action.Target;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Parses the {@code events} array. It takes the occurrences in time order and tracks the regions
 * and their sizes, so that an event that cannot apply at its time is rejected before the run
 * starts.
 */
final class EventParser {
  private static final int MAX_EVENTS = 10_000;
  private static final double DEFAULT_UNREACHABLE_SECONDS = 10;
  private static final double MAX_CLOCK_OFFSET_SECONDS = 1e9;
  private static final List<String> TARGET_KEYS = List.of("region", "target", "count", "every_s");

  private record Syntax(List<String> keys, Function<TomlValue, Action> parser) {}

  private record Occurrence(TomlValue table, double startSeconds) {}

  private final double durationSeconds;
  private final Map<String, Syntax> syntaxByAction = new TreeMap<>();
  private final Map<String, Integer> voterCounts;
  private final Map<String, Integer> spareCounts = new HashMap<>();
  private final Set<String> usedRegionNames;

  EventParser(Topology topology, double durationSeconds) {
    this.durationSeconds = durationSeconds;
    voterCounts = new LinkedHashMap<>(topology.replicaCounts());
    usedRegionNames = new HashSet<>(voterCounts.keySet());
    defineFaults();
    defineChanges();
  }

  List<Event> parseEvents(TomlValue array) {
    List<Occurrence> occurrences = new ArrayList<>();
    for (TomlValue table :
        array.isMissing() ? List.<TomlValue>of() : array.getElements(0, MAX_EVENTS)) {
      double firstSeconds = table.getChild("at_s").getNumber(0, durationSeconds);
      TomlValue period = table.getChild("every_s");
      double periodSeconds = period.getNumber(0.1, MAX_SECONDS, MAX_SECONDS);
      for (int i = 0; i == 0 || firstSeconds + i * periodSeconds < durationSeconds; i++) {
        occurrences.add(new Occurrence(table, firstSeconds + i * periodSeconds));
      }
      period.require(
          occurrences.size() <= MAX_EVENTS, "at most " + MAX_EVENTS + " occurrences in all");
    }
    occurrences.sort(Comparator.comparingDouble(Occurrence::startSeconds));
    List<Event> events = new ArrayList<>();
    for (Occurrence occurrence : occurrences) {
      events.add(parseEvent(occurrence.table, occurrence.startSeconds));
    }
    return List.copyOf(events);
  }

  private Event parseEvent(TomlValue table, double startSeconds) {
    String name = table.getChild("action").getChoice(syntaxByAction.keySet());
    Syntax syntax = requireNonNull(syntaxByAction.get(name));
    table.requireKeysAmong(concatenateKeys(syntax.keys, "at_s", "action"));
    double lengthSeconds = table.getChild("duration_s").getNumber(0, MAX_SECONDS, MAX_SECONDS);
    double endSeconds = Math.min(durationSeconds, startSeconds + lengthSeconds);
    return new Event(name, syntax.parser.apply(table), startSeconds, endSeconds);
  }

  private void defineFaults() {
    defineFault("pause", _ -> new Action.Pause());
    defineFault("periodic_pause", EventParser::parsePeriodicPause, "pause_s", "period_s");
    defineFault("restart", _ -> new Action.Restart());
    defineFault("hung_disk", _ -> new Action.HungDisk());
    defineFault(
        "slow_disk",
        table -> new Action.SlowDisk(table.getChild("sync_ms").getNumber(0.1, 60_000)),
        "sync_ms");
    defineFault(
        "packet_loss",
        table -> new Action.PacketLoss(table.getChild("loss_percent").getNumber(0.01, 50) / 100),
        "loss_percent");
    defineFault("isolate", _ -> new Action.Isolate());
    defineFault(
        "kill",
        table ->
            new Action.Kill(
                table
                    .getChild("disk")
                    .readOrDefault(Disk.INTACT, disk -> disk.getEnum(Disk.class))),
        "disk");
    defineFault(
        "throttle",
        table -> new Action.Throttle(table.getChild("mbit_s").getNumber(0.001, 1_000_000)),
        "mbit_s");
    defineFault(
        "slow",
        table -> new Action.Slow(table.getChild("cpu_share").getNumber(0.01, 1)),
        "cpu_share");
    defineFault(
        "lie",
        table -> new Action.Lie(table.getChild("behavior").getEnum(Action.Behavior.class)),
        "behavior");
    defineFault(
        "clock",
        table ->
            new Action.Clock(
                table
                    .getChild("offset_s")
                    .getNumber(-MAX_CLOCK_OFFSET_SECONDS, MAX_CLOCK_OFFSET_SECONDS)),
        "offset_s");
    defineFault(
        "corrupt",
        table -> new Action.Corrupt(table.getChild("state").getEnum(StateCorruption.class)),
        "state");
    defineAction(
        "partition", List.of("sides", "one_way", "duration_s", "every_s"), this::parsePartition);
  }

  private void defineChanges() {
    defineAction("join", TARGET_KEYS, this::parseJoin);
    defineAction("leave", TARGET_KEYS, this::parseLeave);
    defineAction("replace", TARGET_KEYS, table -> parseTargets(table, new Action.Replace()));
    defineAction(
        "approve_spares",
        List.of("region", "count", "max_changes_per_hour", "unreachable_after_s", "warm_spares"),
        this::parseApproval);
    defineAction("retire", TARGET_KEYS, table -> parseRotation(table, Action.Trigger.RETIREMENT));
    defineAction("destroy", TARGET_KEYS, table -> parseRotation(table, Action.Trigger.DEATH));
    defineAction("add_region", List.of("region", "replicas"), this::parseAddRegion);
    defineAction("retire_region", List.of("region", "successor"), this::parseRetireRegion);
  }

  private void defineFault(String name, Function<TomlValue, Effect> parser, String... extraKeys) {
    defineAction(
        name,
        concatenateKeys(concatenateKeys(TARGET_KEYS, "duration_s"), extraKeys),
        table -> parseTargets(table, parser.apply(table)));
  }

  private void defineAction(String name, List<String> keys, Function<TomlValue, Action> parser) {
    syntaxByAction.put(name, new Syntax(keys, parser));
  }

  private OnReplicas parseTargets(TomlValue table, Effect effect) {
    String region = parseRegion(table.getChild("region"));
    TomlValue targetValue = table.getChild("target");
    Target target = targetValue.readOrDefault(Target.ANY, value -> value.getEnum(Target.class));
    int maxCount = getVoterCount(region) - (target == Target.FOLLOWER ? 1 : 0);
    boolean coversRegion = effect instanceof Action.Throttle && targetValue.isMissing();
    int count = table.getChild("count").getInt(1, maxCount, coversRegion ? OnReplicas.ALL : 1);
    return new OnReplicas(region, target, count, effect);
  }

  private static Effect parsePeriodicPause(TomlValue table) {
    double periodSeconds = table.getChild("period_s").getNumber(0.1, MAX_SECONDS);
    return new Action.PeriodicPause(
        table.getChild("pause_s").getNumber(0.01, periodSeconds), periodSeconds);
  }

  private Action parseJoin(TomlValue table) {
    String region = parseRegion(table.getChild("region"));
    int count = table.getChild("count").getInt(1, MAX_REPLICAS, 1);
    changeVoterCount(table, region, count);
    return new Action.Join(region, count);
  }

  private Action parseApproval(TomlValue table) {
    String region = parseRegion(table.getChild("region"));
    int unusedCount = spareCounts.getOrDefault(region, 0);
    int count = table.getChild("count").getInt(1, RotationOperation.MAX_SPARE_COUNT - unusedCount);
    spareCounts.put(region, unusedCount + count);
    double unreachableSeconds =
        table
            .getChild("unreachable_after_s")
            .getNumber(
                RotationPolicy.MIN_UNREACHABLE_MILLIS / 1e3,
                MAX_SECONDS,
                DEFAULT_UNREACHABLE_SECONDS);
    int maxRate = RotationPolicy.MAX_CHANGES_PER_HOUR;
    return new Action.ApproveSpares(
        region,
        count,
        new RotationPolicy(
            table.getChild("max_changes_per_hour").getInt(1, maxRate, maxRate),
            Math.round(unreachableSeconds * 1e3),
            RotationPolicy.NO_MAX_AGE,
            table
                .getChild("warm_spares")
                .getInt(
                    1,
                    RotationPolicy.MAX_WARM_SPARE_COUNT,
                    RotationPolicy.DEFAULT_WARM_SPARE_COUNT)));
  }

  private Action parseRotation(TomlValue table, Action.Trigger trigger) {
    OnReplicas action = parseTargets(table, new Action.Replace(trigger));
    table
        .getChild("region")
        .require(
            spareCounts.merge(action.region(), -action.count(), Integer::sum) >= 0,
            "a region with an unused spare for each replacement; see the action approve_spares");
    return action;
  }

  private Action parseLeave(TomlValue table) {
    OnReplicas leave = parseTargets(table, new Action.Leave());
    changeVoterCount(table, leave.region(), -leave.count());
    return leave;
  }

  private void changeVoterCount(TomlValue table, String region, int difference) {
    int voterCount = getVoterCount(region) + difference;
    table
        .getChild("region")
        .require(
            voterCount >= MIN_REPLICAS && voterCount <= MAX_REPLICAS,
            "a region that keeps %d to %d voters; this change leaves %d"
                .formatted(MIN_REPLICAS, MAX_REPLICAS, voterCount));
    voterCounts.put(region, voterCount);
  }

  private Action parsePartition(TomlValue table) {
    Set<String> seenRegions = new HashSet<>();
    List<List<String>> sides = new ArrayList<>();
    for (TomlValue side : table.getChild("sides").getElements(2, MAX_REGIONS)) {
      List<String> regions = new ArrayList<>();
      for (TomlValue element : side.getElements(1, MAX_REGIONS)) {
        regions.add(parseRegion(element));
        element.require(seenRegions.add(regions.getLast()), "each region on one side at most");
      }
      sides.add(List.copyOf(regions));
    }
    boolean oneWay = table.getChild("one_way").readOrDefault(false, TomlValue::getBoolean);
    return new Action.Partition(List.copyOf(sides), oneWay);
  }

  private Action parseAddRegion(TomlValue table) {
    TomlValue name = table.getChild("region");
    String region = name.getString();
    name.require(
        WorkloadParser.REGION_NAME.matcher(region).matches(), WorkloadParser.REGION_NAME_RULE);
    name.require(usedRegionNames.add(region), "a name that no region has had");
    name.require(usedRegionNames.size() <= MAX_REGIONS, "at most " + MAX_REGIONS + " regions");
    int replicaCount = table.getChild("replicas").getInt(MIN_REPLICAS, MAX_REPLICAS);
    voterCounts.put(region, replicaCount);
    return new Action.AddRegion(region, replicaCount);
  }

  private Action parseRetireRegion(TomlValue table) {
    String region = parseRegion(table.getChild("region"));
    voterCounts.remove(region);
    return new Action.RetireRegion(region, parseRegion(table.getChild("successor")));
  }

  private String parseRegion(TomlValue value) {
    return value.getChoice(voterCounts.keySet());
  }

  private int getVoterCount(String region) {
    return requireNonNull(voterCounts.get(region));
  }

  private static List<String> concatenateKeys(List<String> keys, String... moreKeys) {
    return Stream.concat(keys.stream(), Stream.of(moreKeys)).toList();
  }
}
