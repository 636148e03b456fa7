package muster.client;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import muster.api.secret.Encrypter;
import muster.client.authority.KindChanges;
import muster.client.decision.Decision;
import muster.client.decision.Dispatcher;
import muster.client.decision.Terms;
import muster.client.input.RecordJson;
import muster.proof.crypto.SigningKey;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.Grants;
import muster.proof.roster.KeyArea;
import muster.proof.roster.KindReader;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.ProtectKind;
import muster.proof.roster.WriteGrant;

/**
 * Teams report while they are in and out of reach, and desks decide at hubs that lack some of that.
 * At each override it notes what a real {@code decide} says at a hub that has every unit's log.
 */
final class AuditStory {
  static final SigningKey READER = MemoryCluster.key("unit 0");

  /**
   * @param unmet at the hub that had everything
   * @param lacked the records on its very keys that only that hub had
   */
  record Truth(Set<String> unmet, Set<RecordId> lacked) {}

  final MemoryCluster cluster;
  final Map<RecordId, Truth> overrides = new HashMap<>();
  final Map<RecordId, String> verdicts = new HashMap<>();
  boolean isSealed;
  boolean hasErased;

  /** By override, the records that were written after it and are dated before it. */
  final Map<RecordId, Map<RecordId, FieldRecord>> enteredLate = new HashMap<>();

  private final Map<RecordId, Long> times = new HashMap<>();
  private final Random random;
  private final List<MemoryUnit> desks = new ArrayList<>();
  private final List<MemoryUnit> teams = new ArrayList<>();
  private final List<RecordId> written = new ArrayList<>();
  private final boolean mayBackdate;
  private int refs;

  AuditStory(long seed, Path folder) throws IOException {
    random = new Random(new Random(seed).nextLong());
    ReleaseLevel level = random.nextInt(4) == 0 ? ReleaseLevel.V0_4 : ReleaseLevel.NEWEST;
    cluster = new MemoryCluster(folder.resolve(level.name()), level, 1);
    mayBackdate = random.nextInt(5) < 2;
    desks.add(cluster.enrol("desk"));
    teams.addAll(List.of(cluster.enrol("north"), cluster.enrol("south")));
    switch (random.nextInt(5)) {
      case 0 -> change(ProtectKind.erasable("road", List.of()));
      case 1 -> seal();
      default -> {}
    }
    write(teams.getFirst(), "road", "R1", "set", "{'state':'open'}");
    write(teams.getFirst(), "supply", "water", "add", "300");
    teams.getFirst().flush();
    for (int left = 8 + random.nextInt(16); left > 0; left--) {
      cluster.pass(60_000);
      step();
    }
    cluster.pass(60_000);
  }

  /** Every device sends what it has. */
  void heal() throws IOException {
    for (MemoryUnit unit : devices()) {
      cluster.hub.take(unit.log());
    }
  }

  /** Only the desks do, so that the decisions are there and some of what they saw may not be. */
  void hearFromDesks() {
    desks.forEach(desk -> cluster.hub.take(desk.log()));
  }

  /** What the authority does later must change no finding. */
  void endBadly() {
    if (random.nextInt(3) == 0) {
      change(new RosterChange.Revoke(any(devices()).log().prefix(0).entry()));
    }
    if (cluster.roster().protection("road") != null && random.nextBoolean()) {
      change(new RosterChange.Erase(List.of(ErasedKey.of("road", "R1")), List.of()));
      hasErased = true;
    }
  }

  private void step() throws IOException {
    MemoryUnit team = any(teams);
    switch (random.nextInt(16)) {
      case 0, 1, 2 ->
          write(
              mayBackdate ? any(devices()) : team,
              "road",
              any("R1", "R1", "R1", "r1", "R2"),
              "set",
              any("{'state':'open'}", "{'state':'open'}", "{'state':'closed'}"));
      case 3, 4 ->
          write(
              any(devices()),
              "supply",
              "water",
              "add",
              any("200", "-250") + any("", "", ",'name':'WB-1'"));
      case 5 -> write(team, "note", "n", "log", "1,'supersedes':['" + any(written) + "']");
      case 6, 7 -> team.flush();
      case 8 -> {
        List<MemoryUnit> sort = random.nextBoolean() ? teams : desks;
        sort.add(any(sort).backup());
      }
      case 9 -> limit(team);
      case 10 ->
          teams.add(cluster.enrol("late" + cluster.roster().units().size(), cluster.nowMillis()));
      default -> decide(any(desks));
    }
  }

  private void limit(MemoryUnit team) {
    if (random.nextBoolean()) {
      change(
          new RosterChange.Revoke(
              team.log().prefix(random.nextInt(team.log().size() + 1)).entry()));
      return;
    }
    List<KeyArea> areas = List.of(any(List.of(KeyArea.EVERYTHING, new KeyArea("supply", ""))));
    WriteGrant grant = new WriteGrant(areas, areas, areas, any(List.of(WriteGrant.NO_QUOTA, 150L)));
    change(new RosterChange.SetGrants(List.of(team.log().unit()), Grants.only(grant)));
  }

  private void write(MemoryUnit unit, String kind, String key, String op, String value)
      throws IOException {
    boolean backdated = mayBackdate && random.nextBoolean();
    String line = "{'kind':'%s','key':'%s','op':'%s','value':%s}".formatted(kind, key, op, value);
    FieldRecord record =
        RecordJson.parse(line.replace('\'', '"'), unit.nowMillis() - (backdated ? 400_000 : 0));
    ProtectKind rule = cluster.roster().protection(kind);
    unit.append(
        null,
        List.of(rule == null ? record : new Encrypter(unit.log().key()).encrypt(record, rule)));
    written.add(unit.log().idAt(unit.log().size() - 1));
    enteredLate.forEach((override, late) -> {
      if (record.timeMillis() < times.get(override)) {
        late.put(written.getLast(), record);
      }
    });
  }

  private void decide(MemoryUnit desk) throws IOException {
    String required = any("road:R1:state=open", "road:R1:state=open", "road:R1:@age<=5m");
    List<String> take = random.nextBoolean() ? List.of("supply:water=100") : List.of();
    Terms plain = Terms.parse("T" + refs++, List.of(required), List.of(), take, null);
    Terms overriding =
        Terms.parse(plain.ref(), List.of(required), List.of(), take, "cut off")
            .withDespite(random.nextBoolean() ? List.of(required) : List.of());
    List<WholeLog> near = new ArrayList<>(cluster.hub.view().branches());
    near.add(desk.log());
    teams.stream().filter(_ -> random.nextInt(3) == 0).forEach(team -> near.add(team.log()));
    MemoryHub asked = hubWith(near);
    int reach = random.nextInt(5);
    if (reach > 1) {
      asked.turnProvisional();
    }
    MemoryHub everything = hubWith(near);
    devices().forEach(unit -> everything.take(unit.log()));
    Dispatcher dispatcher = new Dispatcher(cluster.folder(), desk);
    Decision ideal =
        dispatcher.dryRun(plain, () -> new AuditedMemoryHub(everything), Duration.ZERO).decision();
    if (!ideal.status().equals("complete")) {
      // A restored desk may lack what its other copy has seen saved.
      return;
    }

    Dispatcher.Recorded made =
        dispatcher.decide(
            random.nextInt(6) == 0 ? plain : overriding,
            () -> {
              if (reach == 4) {
                throw new IOException("No link.");
              }
              return new AuditedMemoryHub(asked);
            },
            Duration.ZERO);

    RecordId id = desk.log().idAt((int) made.from());
    verdicts.put(id, made.ruling().decision().verdict());
    if (verdicts.get(id).equals(Decision.OVERRIDE)) {
      times.put(id, made.ruling().timeMillis());
      enteredLate.put(id, new HashMap<>());
      Set<RecordId> lacked = onKeys(everything, !take.isEmpty());
      lacked.removeAll(reach == 4 ? Set.of() : onKeys(asked, !take.isEmpty()));
      overrides.put(
          id,
          new Truth(
              ideal.unmet().stream().map(Decision.Unmet::what).collect(Collectors.toSet()),
              lacked));
    }
  }

  private static Set<RecordId> onKeys(MemoryHub hub, boolean withStock) {
    Set<RecordId> ids = new HashSet<>();
    for (WholeLog log : hub.view().branches()) {
      List<RecordId> all = log.ids();
      for (int i = 0; i < log.size(); i++) {
        String key = log.records().get(i).key();
        if (key.equalsIgnoreCase("R1") || (withStock && key.equals("water"))) {
          ids.add(all.get(i));
        }
      }
    }
    return ids;
  }

  private MemoryHub hubWith(List<WholeLog> logs) {
    MemoryHub hub = new MemoryHub(cluster);
    logs.forEach(hub::take);
    return hub;
  }

  private void seal() {
    List<KindReader> readers = List.of(new KindReader("desk", READER.verifyingKey()));
    change(
        new KindChanges(MemoryCluster.key("authority"))
            .withNewKey("road", List.of(), readers, List.of()));
    isSealed = true;
  }

  private void change(RosterChange change) {
    cluster.change(change, cluster.nowMillis());
  }

  private List<MemoryUnit> devices() {
    List<MemoryUnit> all = new ArrayList<>(desks);
    all.addAll(teams);
    return all;
  }

  private String any(String... choices) {
    return any(List.of(choices));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
