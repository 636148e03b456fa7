package muster.io.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.NewHub;
import muster.proof.roster.RosterChange.NewUnit;

/**
 * A new cluster, with hubs {@code h0…} and units {@code u0…}. Equal plans give equal clusters.
 *
 * @param homes for a unit's index, the hubs that it tries first
 * @param secret every key comes from it, so keep it nowhere unless the cluster is only a test
 */
public record ClusterPlan(
    List<Address> hubs,
    int units,
    int crashes,
    int liars,
    IntFunction<List<Integer>> homes,
    long maxAgeMillis,
    Hash secret,
    long timeMillis,
    ReleaseLevel release) {
  public static final String AUTHORITY = "authority";

  private static final int HOMES_OF_A_UNIT = 3;
  private static final int UNITS_IN_A_RECORD = 4_096;

  /** Where a hub listens. */
  public record Address(String host, int port) {}

  /** A plan with a fresh secret, the default {@code max_age}, and units dealt to hubs in turn. */
  public static ClusterPlan of(List<Address> hubs, int units, int crashes, int liars) {
    byte[] secret = new byte[SigningKey.SEED_BYTES];
    new SecureRandom().nextBytes(secret);

    return new ClusterPlan(
        hubs,
        units,
        crashes,
        liars,
        unit -> dealHomes(unit, hubs.size()),
        Roster.DEFAULT_MAX_AGE_MILLIS,
        Hash.of(secret),
        System.currentTimeMillis(),
        ReleaseLevel.NEWEST);
  }

  /**
   * The indexes of a unit's homes. They are far apart, because neighbours tend to fail together.
   */
  public static List<Integer> dealHomes(int unit, int hubCount) {
    int homeCount = Math.min(HOMES_OF_A_UNIT, hubCount);
    return IntStream.range(0, homeCount)
        .mapToObj(i -> (unit + i * hubCount / homeCount) % hubCount)
        .toList();
  }

  /** Hubs on this machine, on consecutive ports. */
  public static List<Address> loopback(int hubCount, int basePort) {
    return IntStream.range(0, hubCount)
        .mapToObj(i -> new Address("127.0.0.1", basePort + i))
        .toList();
  }

  public ClusterPlan withHomes(IntFunction<List<Integer>> newHomes) {
    return new ClusterPlan(
        hubs, units, crashes, liars, newHomes, maxAgeMillis, secret, timeMillis, release);
  }

  public ClusterPlan withMaxAgeMillis(long millis) {
    return new ClusterPlan(hubs, units, crashes, liars, homes, millis, secret, timeMillis, release);
  }

  /** For tests whose machines must each make the same cluster. */
  public ClusterPlan withSecret(Hash known, long atMillis) {
    return new ClusterPlan(
        hubs, units, crashes, liars, homes, maxAgeMillis, known, atMillis, release);
  }

  /** For tests of a cluster that an earlier release has made. */
  public ClusterPlan withRelease(ReleaseLevel level) {
    return new ClusterPlan(
        hubs, units, crashes, liars, homes, maxAgeMillis, secret, timeMillis, level);
  }

  /** The key of {@code h3}, {@code u7} or {@link #AUTHORITY}. */
  public SigningKey keyOf(String name) {
    return SigningKey.fromSeed(derive("key " + name).toArray());
  }

  /** Each call makes it anew. */
  public Roster roster() {
    return Roster.of(signedRoster().records());
  }

  /** The whole roster log, signed by the authority. */
  public Run signedRoster() {
    return signedRoster(List.of());
  }

  /** The same, with further changes at its end. */
  public Run signedRoster(List<RosterChange> more) {
    List<FieldRecord> records = new ArrayList<>();
    records.add(genesis().toRecord(timeMillis, release));
    for (int from = 0; from < units; from += UNITS_IN_A_RECORD) {
      List<NewUnit> some =
          IntStream.range(from, Math.min(units, from + UNITS_IN_A_RECORD))
              .mapToObj(i ->
                  new NewUnit(
                      "u" + i,
                      regionOf(homes.apply(i).getFirst()),
                      keyOf("u" + i).verifyingKey(),
                      homes.apply(i)))
              .toList();
      records.add(new RosterChange.EnrolUnits(some).toRecord(timeMillis));
    }
    more.forEach(change -> records.add(change.toRecord(timeMillis)));
    Roster roster = Roster.of(records);
    if (roster.units().size() != units) {
      throw new IllegalArgumentException("the roster would not take the plan's units");
    }
    Head head = Head.sign(roster.cluster(), keyOf(AUTHORITY), roster.entry(), timeMillis);
    return new Run(0, null, records, Seal.of(head));
  }

  private RosterChange.Genesis genesis() {
    List<NewHub> enrolled =
        IntStream.range(0, hubs.size())
            .mapToObj(i ->
                new NewHub(
                    "h" + i,
                    regionOf(i),
                    keyOf("h" + i).verifyingKey(),
                    hubs.get(i).host(),
                    hubs.get(i).port()))
            .toList();
    return new RosterChange.Genesis(
        keyOf(AUTHORITY).verifyingKey(), derive("salt"), maxAgeMillis, enrolled, crashes, liars);
  }

  private static String regionOf(int hub) {
    return "r" + hub;
  }

  private Hash derive(String purpose) {
    return Hash.of(new Encoder().hash(secret).bytes(purpose.getBytes(UTF_8)).toByteArray());
  }
}
