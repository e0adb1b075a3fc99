package io.kestrel.testkit.workload;

import io.kestrel.server.config.Tuning;
import io.kestrel.support.InputException;
import io.kestrel.support.TomlValue;
import io.kestrel.testkit.workload.Traffic.IdKind;
import io.kestrel.testkit.workload.Traffic.Range;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads workload files. An unknown key or a value out of range is an {@link InputException}. */
public final class WorkloadParser {
  static final int MIN_REPLICAS = 4;
  static final int MAX_REPLICAS = 100;
  static final int MAX_REGIONS = 128;
  static final double MAX_SECONDS = 86_400;
  static final Pattern REGION_NAME = Pattern.compile("[a-z][a-z0-9-]{0,31}");
  static final String REGION_NAME_RULE =
      "a region name of at most 32 lower-case letters, digits and hyphens, starting with a letter";

  private static final int MAX_ACCOUNTS = 10_000_000;
  private static final int MAX_PRELOADED_ENTRIES = 500_000_000;
  private static final int MAX_RATE_POINTS = 1000;
  private static final int MAX_CURRENCIES = 64;
  private static final double MAX_RETRY_AGE_SECONDS = 1e9;
  private static final double SHARE_SUM_TOLERANCE = 0.02;
  private static final Pattern CURRENCY_CODE = Pattern.compile("[A-Z]{3}");
  private static final List<Integer> DEFAULT_REPLICA_COUNTS = List.of(13, 10, 7, 4, 4);
  private static final List<Double> DEFAULT_SHARES = List.of(0.375, 0.3, 0.225, 0.05, 0.05);

  private WorkloadParser() {}

  public static Workload parseFile(Path file) {
    String defaultName = String.valueOf(file.getFileName()).replaceFirst("\\.toml$", "");
    return TomlValue.readFile(file, root -> parseWorkload(root, defaultName));
  }

  public static Workload parseText(String text) {
    return parseWorkload(TomlValue.parse(text), "workload");
  }

  private static Workload parseWorkload(TomlValue root, String defaultName) {
    root.requireKeysAmong(
        List.of(
            "name",
            "seed",
            "warmup_s",
            "duration_s",
            "topology",
            "tuning",
            "population",
            "traffic",
            "events"));
    double durationSeconds = root.getChild("duration_s").getNumber(0.001, MAX_SECONDS, 60);
    Topology topology = parseTopology(root.getChild("topology"));
    Traffic traffic = parseTraffic(root.getChild("traffic"), topology);
    return new Workload(
        root.getChild("name").readOrDefault(defaultName, TomlValue::getString),
        root.getChild("seed")
            .readOrDefault(1L, seed -> seed.getLong(Long.MIN_VALUE, Long.MAX_VALUE)),
        root.getChild("warmup_s").getNumber(0, MAX_SECONDS, 20),
        durationSeconds,
        topology,
        parseTuningTable(root.getChild("tuning")),
        parsePopulation(root.getChild("population"), traffic),
        traffic,
        new EventParser(topology, durationSeconds).parseEvents(root.getChild("events")));
  }

  private static String parseTuningTable(TomlValue table) {
    Tuning.parse(table);
    return table.formatTable();
  }

  private static Topology parseTopology(TomlValue table) {
    table.requireKeysAmong(
        List.of(
            "replicas",
            "acceptors",
            "sites",
            "delay_scale",
            "jitter_ms",
            "preloaded_entries",
            "retained_entries",
            "packets"));
    SequencedMap<String, Integer> replicaCounts = parseReplicaCounts(table.getChild("replicas"));
    return new Topology(
        replicaCounts,
        parseAcceptors(table.getChild("acceptors"), replicaCounts.sequencedKeySet()),
        parseSiteCounts(table.getChild("sites"), replicaCounts),
        table.getChild("delay_scale").getNumber(0, 100, 1),
        table.getChild("jitter_ms").getNumber(0, 10_000, 0),
        table.getChild("preloaded_entries").getInt(0, MAX_PRELOADED_ENTRIES, 0),
        table.getChild("retained_entries").getInt(0, MAX_PRELOADED_ENTRIES, 0),
        parsePacketConditions(table));
  }

  private static @Nullable PacketConditions parsePacketConditions(TomlValue topology) {
    TomlValue table = topology.getChild("packets");
    if (table.isMissing()) {
      return null;
    }
    table.requireKeysAmong(List.of("loss_percent", "burst_length", "mbit_s", "block_udp"));
    for (String key : List.of("sites", "jitter_ms")) {
      TomlValue value = topology.getChild(key);
      value.require(value.isMissing(), "no value together with topology.packets");
    }
    return new PacketConditions(
        table.getChild("loss_percent").getNumber(0, 50, 0) / 100,
        table.getChild("burst_length").getNumber(1, 1_000, 1),
        table.getChild("mbit_s").getNumber(0, 100_000, 0),
        table.getChild("block_udp").readOrDefault(false, TomlValue::getBoolean));
  }

  private static List<String> parseAcceptors(TomlValue array, Set<String> regions) {
    if (array.isMissing()) {
      return List.copyOf(regions);
    }
    List<String> names =
        array.getElements(1, regions.size()).stream().map(name -> name.getChoice(regions)).toList();
    array.require(Set.copyOf(names).size() == names.size(), "each region once");
    return names;
  }

  private static SequencedMap<String, Integer> parseSiteCounts(
      TomlValue table, SequencedMap<String, Integer> replicaCounts) {
    SequencedMap<String, Integer> counts = new LinkedHashMap<>();
    int totalCount = 0;
    for (String site : table.getKeys()) {
      int count = table.getChild(site).getInt(1, MAX_REPLICAS);
      counts.put(site, count);
      totalCount += count;
    }
    table.require(
        table.isMissing() || List.copyOf(replicaCounts.values()).equals(List.of(totalCount)),
        "counts that sum to the size of the only cluster in topology.replicas");
    return Collections.unmodifiableSequencedMap(counts);
  }

  /** Parses a table of voter counts by region. */
  public static SequencedMap<String, Integer> parseReplicaCounts(TomlValue table) {
    SequencedMap<String, Integer> counts = new LinkedHashMap<>();
    if (table.isMissing()) {
      for (int i = 0; i < DEFAULT_REPLICA_COUNTS.size(); i++) {
        counts.put(RoundTrips.KNOWN_REGIONS.get(i), DEFAULT_REPLICA_COUNTS.get(i));
      }
    }
    for (String region : table.getKeys()) {
      TomlValue count = table.getChild(region);
      count.require(REGION_NAME.matcher(region).matches(), "a key that is " + REGION_NAME_RULE);
      counts.put(region, count.getInt(MIN_REPLICAS, MAX_REPLICAS));
    }
    table.require(
        !counts.isEmpty() && counts.size() <= MAX_REGIONS, "1 to " + MAX_REGIONS + " regions");
    return Collections.unmodifiableSequencedMap(counts);
  }

  private static Population parsePopulation(TomlValue table, Traffic traffic) {
    table.requireKeysAmong(
        List.of("banks", "accounts_per_bank", "currencies", "payer_zipf", "payee_zipf"));
    int activeRegionCount =
        (int) traffic.regionShares().stream().filter(share -> share > 0).count();
    int bankCount = table.getChild("banks").getInt(activeRegionCount, 1_000_000, 500);
    List<String> currencies =
        table
            .getChild("currencies")
            .readOrDefault(List.of("EUR", "USD"), WorkloadParser::parseCurrencies);
    // A transfer needs two accounts of one currency.
    int minAccounts = bankCount == 1 ? 2 : 1;
    int maxAccounts = MAX_ACCOUNTS / bankCount / currencies.size();
    return new Population(
        bankCount,
        table.getChild("accounts_per_bank").getInt(minAccounts, maxAccounts, 4),
        currencies,
        table.getChild("payer_zipf").getNumber(0, 10, 1),
        table.getChild("payee_zipf").getNumber(0, 10, 1));
  }

  private static List<String> parseCurrencies(TomlValue array) {
    List<String> currencies = new ArrayList<>();
    for (TomlValue element : array.getElements(1, MAX_CURRENCIES)) {
      String code = element.getString();
      element.require(
          CURRENCY_CODE.matcher(code).matches() && !currencies.contains(code),
          "a distinct code of three upper-case letters");
      currencies.add(code);
    }
    return List.copyOf(currencies);
  }

  private static Traffic parseTraffic(TomlValue table, Topology topology) {
    table.requireKeysAmong(
        List.of(
            "rate",
            "region_share",
            "cross_region_share",
            "reference_bytes",
            "max_transfers_per_request",
            "id_kind",
            "retry_share",
            "retry_age_s",
            "conflict_share",
            "overdraft_share",
            "reservation_share",
            "group_share",
            "return_share",
            "mass_expiry_at_s",
            "reads_per_s",
            "read_share",
            "feed_share",
            "connection_per_bank"));
    List<Double> regionShares = parseRegionShares(table.getChild("region_share"), topology);
    double reservationShare = table.getChild("reservation_share").getNumber(0, 1, 0);
    return new Traffic(
        table
            .getChild("rate")
            .readOrDefault(RateCurve.createConstant(40_000), WorkloadParser::parseRateCurve),
        regionShares,
        table.getChild("cross_region_share").getNumber(0, 1, 0.4),
        parseRange(
            table.getChild("reference_bytes"), new Range(0, 35), bound -> bound.getInt(0, 140)),
        table.getChild("max_transfers_per_request").getInt(1, 1024, 1024),
        table.getChild("id_kind").readOrDefault(IdKind.RANDOM, kind -> kind.getEnum(IdKind.class)),
        table.getChild("retry_share").getNumber(0, 1, 0),
        parseRange(
            table.getChild("retry_age_s"),
            new Range(0, 5),
            bound -> bound.getNumber(0, MAX_RETRY_AGE_SECONDS)),
        table.getChild("conflict_share").getNumber(0, 1, 0),
        table.getChild("overdraft_share").getNumber(0, 1, 0),
        table.getChild("reads_per_s").getNumber(0, 1_000_000, 0),
        table
            .getChild("read_share")
            .readOrDefault(regionShares, shares -> parseRegionShares(shares, topology)),
        table.getChild("feed_share").getNumber(0, 1, 0),
        table.getChild("connection_per_bank").readOrDefault(false, TomlValue::getBoolean),
        new Traffic.OperationShares(
            reservationShare,
            table
                .getChild("group_share")
                .getNumber(
                    0,
                    BigDecimal.ONE.subtract(BigDecimal.valueOf(reservationShare)).doubleValue(),
                    0),
            table.getChild("return_share").getNumber(0, 1, 0),
            table
                .getChild("mass_expiry_at_s")
                .readOrDefault(
                    OptionalDouble.empty(),
                    time -> OptionalDouble.of(time.getNumber(0, MAX_SECONDS)))));
  }

  private static RateCurve parseRateCurve(TomlValue array) {
    List<RateCurve.Point> points = new ArrayList<>();
    double previousSeconds = -MAX_SECONDS;
    for (TomlValue element : array.getElements(1, MAX_RATE_POINTS)) {
      List<TomlValue> pair = element.getElements(2, 2);
      previousSeconds = pair.get(0).getNumber(previousSeconds, MAX_SECONDS);
      points.add(
          new RateCurve.Point(previousSeconds, pair.get(1).getNumber(0, RateCurve.MAX_RATE)));
    }
    return new RateCurve(List.copyOf(points));
  }

  private static Range parseRange(
      TomlValue array, Range defaultRange, ToDoubleFunction<TomlValue> boundReader) {
    if (array.isMissing()) {
      return defaultRange;
    }
    List<TomlValue> bounds = array.getElements(2, 2);
    Range range =
        new Range(
            boundReader.applyAsDouble(bounds.get(0)), boundReader.applyAsDouble(bounds.get(1)));
    array.require(range.min() <= range.max(), "[min, max] with min at most max");
    return range;
  }

  private static List<Double> parseRegionShares(TomlValue table, Topology topology) {
    List<String> regions = topology.getRegions();
    if (table.isMissing()) {
      return normalizeShares(getDefaultWeights(topology.replicaCounts()));
    }
    table.requireKeysAmong(regions);
    List<Double> shares =
        regions.stream().map(region -> table.getChild(region).getNumber(0, 1, 0)).toList();
    table.require(Math.abs(sumValues(shares) - 1) <= SHARE_SUM_TOLERANCE, "shares that sum to 1");
    return normalizeShares(shares);
  }

  /** The default shares name five regions; any other topology is weighted by cluster size. */
  private static List<Double> getDefaultWeights(Map<String, Integer> replicaCounts) {
    if (RoundTrips.KNOWN_REGIONS.containsAll(replicaCounts.keySet())) {
      return replicaCounts.keySet().stream()
          .map(region -> DEFAULT_SHARES.get(RoundTrips.KNOWN_REGIONS.indexOf(region)))
          .toList();
    }
    return replicaCounts.values().stream().map(Integer::doubleValue).toList();
  }

  private static List<Double> normalizeShares(List<Double> weights) {
    double total = sumValues(weights);
    return weights.stream().map(weight -> weight / total).toList();
  }

  private static double sumValues(List<Double> values) {
    return values.stream().mapToDouble(Double::doubleValue).sum();
  }
}
