package muster.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import muster.api.mirror.BytePatch;
import muster.api.mirror.MirrorScope;
import muster.api.secret.Encrypter;
import muster.api.secret.OpeningKey;
import muster.client.count.CountRequest;
import muster.client.count.Counter;
import muster.client.decision.Decision;
import muster.client.decision.Dispatcher;
import muster.client.decision.Terms;
import muster.client.input.RecordJson;
import muster.client.input.RefusedException;
import muster.client.sheet.ImportRequest;
import muster.client.sheet.TableFile;
import muster.depot.mirror.Mirror;
import muster.depot.mirror.MirrorSettings;
import muster.proof.codec.Bytes;
import muster.proof.crypto.VerifyingKey;
import muster.proof.file.ProofFile;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import muster.proof.merge.QueryVersion;
import muster.proof.roster.KindReader;
import muster.proof.roster.RosterChange.ProtectKind;

/**
 * What a depot, a team far away and a clerk beside a cut-off hub write about a road and a shelf.
 */
final class OverrideStory {
  static final Keys ROAD = Keys.one("road", "north/R1");
  static final Keys WATER = Keys.one("supply", "water");
  static final String OPEN = "road:north/R1:state=open";
  static final Dispatcher.HubOpener NO_HUB =
      () -> {
        throw new IOException("No link.");
      };

  private static final MirrorScope SCOPE = MirrorScope.parse(List.of("road:north/", "supply"));
  private static final long STEP_MILLIS = 600_000;

  private record Waybill(RecordId id, String name, long timeMillis) {}

  final Random random;
  final MemoryCluster cluster;
  final MemoryUnit team;
  final MemoryUnit clerk;
  MemoryUnit desk;

  /** The logs of the mirror, or null while there is none. */
  List<WholeLog> mirrored;

  /** Those that the cut-off hub holds. */
  List<WholeLog> atSite;

  /** Those of the proof of each recorded decision that has one. */
  final Map<FieldRecord, List<WholeLog>> decidedOn = new HashMap<>();

  /** What each protected report says. */
  final Map<RecordId, String> hidden = new HashMap<>();

  private final Path folder;
  private final List<String> events = new ArrayList<>();
  private final List<RecordId> reports = new ArrayList<>();
  private final List<Waybill> waybills = new ArrayList<>();
  private final List<String> trucks = new ArrayList<>();
  private final List<String> ledger = new ArrayList<>();
  private MemoryUnit backup;
  private ProofFile beforeCounting;
  private int serial;

  OverrideStory(Path temp, int seed) throws IOException {
    random = new Random(new Random(seed).nextLong());
    folder = Files.createTempDirectory(temp, "story");
    cluster = new MemoryCluster(folder.resolve("unit"));
    clerk = cluster.enrol("clerk");
    desk = cluster.enrol("desk");
    team = cluster.enrol("team");
    backup = desk.backup();
    atSite = cluster.hub.view().branches();
    events.add("seed " + seed);
  }

  void tell(String event) {
    events.add(event);
    cluster.pass(STEP_MILLIS);
  }

  String told() {
    return String.join("\n", events);
  }

  /** It may be typed in late, have another spelling, or withdraw an earlier report. */
  void reportRoad(MemoryUnit unit) throws IOException {
    String state = random.nextInt(3) == 0 ? "closed" : "open";
    String key = seldom() ? any(List.of("north/r1", "North/R1", "north/R9")) : ROAD.text();
    List<RecordId> known = seenBy(unit, reports.stream()).toList();
    boolean corrects = !known.isEmpty() && random.nextInt(4) == 0;
    String line =
        "{'kind':'road','key':'%s','op':'set','value':{'state':'%s'},'time':%d%s}"
            .formatted(
                key,
                state,
                cluster.nowMillis() - (seldom() ? random.nextInt(20) * STEP_MILLIS : 0),
                corrects ? superseding(any(known)) : "");
    FieldRecord record = RecordJson.parse(line.replace('\'', '"'), 0);
    ProtectKind rule = cluster.roster().protection(ROAD.kind());
    unit.append(
        null,
        List.of(rule == null ? record : new Encrypter(unit.log().key()).encrypt(record, rule)));
    reports.add(unit.log().ids().getLast());
    hidden.put(reports.getLast(), state);
    wrote(unit, line);
  }

  /** A name may be one that has been entered before, with any amount. */
  void deliver(MemoryUnit unit, boolean named, boolean again) throws IOException {
    String name = again && !waybills.isEmpty() ? any(waybills).name : "WB-" + (1001 + serial++);
    enter(unit, named ? name : null, cluster.nowMillis(), "");
  }

  void correct(MemoryUnit unit, boolean onlyOwn) throws IOException {
    List<Waybill> known =
        waybills.stream()
            .filter(one -> !onlyOwn || one.id.unit() == unit.log().unit())
            .filter(one -> seenBy(unit, Stream.of(one.id)).findAny().isPresent())
            .toList();
    if (!known.isEmpty()) {
      Waybill wrong = any(known);
      enter(unit, wrong.name, wrong.timeMillis, superseding(wrong.id));
    }
  }

  private void enter(MemoryUnit unit, String name, long timeMillis, String more)
      throws IOException {
    String line =
        "{'kind':'supply','key':'water','op':'add','value':%d,'time':%d%s%s}"
            .formatted(amount(), timeMillis, name == null ? "" : ",'name':'" + name + "'", more);
    RecordId id = unit.queue(line);
    if (name != null) {
      waybills.add(new Waybill(id, name, timeMillis));
    }
    wrote(unit, line);
  }

  /** The ledger gains, loses or mends a row, or its import is undone. */
  void importLedger(MemoryUnit unit, boolean withHub) throws IOException {
    int change = random.nextInt(6);
    if (change < 2 && !ledger.isEmpty()) {
      String row = ledger.remove(random.nextInt(ledger.size()));
      if (change == 0) {
        ledger.add(row.replaceFirst("water,\\d+", "water," + amount()));
      }
    } else {
      ledger.add(
          "WB-%d,water,%d,%s"
              .formatted(1001 + serial++, amount(), Instant.ofEpochMilli(cluster.nowMillis())));
    }
    var importer = MemoryImports.at(unit, withHub ? cluster : null, random);
    ImportRequest sheet = new ImportRequest(WATER.kind()).sheet("ledger");
    boolean undoes = ledger.isEmpty() || change == 2;
    try {
      if (undoes) {
        importer.undo(sheet, null);
      } else {
        Path file = folder.resolve("ledger.csv");
        Files.writeString(file, "waybill,item,crates,when\n" + String.join("\n", ledger));
        MemoryImports.runAccepting(
            importer,
            sheet
                .op(Op.ADD)
                .key("item")
                .value("crates")
                .time("when")
                .nameBy("waybill")
                .totals(ImportRequest.Treatment.KEEP)
                .newVersion(true),
            new TableFile(file, "ledger.csv", unit.nowMillis()));
      }
      wrote(unit, undoes ? "undoes the ledger" : "imports " + ledger);
    } catch (RefusedException e) {
      tell("an import is refused: " + e.getMessage());
    }
  }

  /** The desk takes a proof, or later types in a count from it with no hub. */
  void goOnCounting() throws IOException {
    if (beforeCounting == null) {
      beforeCounting = desk.beginCount(WATER);
      wrote(desk, "takes a proof");
    } else {
      var request =
          new CountRequest(MemoryUnit.found(WATER, amount()), beforeCounting, false, null);
      new Counter(desk).count(request, null, Duration.ZERO);
      beforeCounting = null;
      wrote(desk, "counts " + request.found().amount());
    }
  }

  void countAtHub() throws IOException {
    long found = amount();
    team.count(WATER, found);
    wrote(team, "counts " + found);
  }

  /** The truck leaves if it may, and otherwise now and then by naming what is false. */
  void send(Dispatcher.HubOpener hub, List<WholeLog> shown) throws IOException {
    String take = "supply:water=" + amount() / 2;
    Terms terms = terms("T" + serial++, take);
    var recorded =
        dispatcher()
            .decide(
                terms.withDespite(seldom() ? List.of(OPEN, take) : List.of(OPEN)),
                hub,
                Duration.ZERO);
    if (recorded.ruling().grounds() != null) {
      decidedOn.put(desk.log().records().get((int) recorded.from()), shown);
    }
    Decision made = recorded.ruling().decision();
    if (made.tookStock()) {
      trucks.add(made.ref());
    }
    wrote(desk, "%s %s: %s, %s".formatted(made.ref(), take, made.verdict(), made.status()));
  }

  void cancel() throws IOException {
    if (!trucks.isEmpty()) {
      String ref = trucks.remove(random.nextInt(trucks.size()));
      try {
        desk.cancelUnseen(ref, null);
        wrote(desk, "cancels " + ref);
      } catch (RefusedException e) {
        tell("a cancellation is refused: " + e.getMessage());
      }
    }
  }

  static Terms terms(String ref, String take) {
    return Terms.parse(ref, List.of(OPEN), List.of(), List.of(take), "cut off");
  }

  Dispatcher dispatcher() throws IOException {
    return new Dispatcher(cluster.folder(), desk);
  }

  void renewMirror() throws IOException {
    renewMirrorAt(cluster.hub.view());
  }

  void renewMirrorAt(MemoryHub.View view) throws IOException {
    Mirror.of(desk.folder()).install(fetchEdition(view));
    mirrored = view.branches();
    tell("the mirror is renewed");
  }

  Mirror.Fetched fetchEdition(MemoryHub.View view) throws IOException {
    List<Bytes> queries =
        SCOPE
            .answeredBy(QueryVersion.LATEST, query -> view.answers(List.of(query)).getFirst())
            .queries();
    Mirror mirror = Mirror.of(desk.folder());
    mirror.configure(new MirrorSettings("hub", SCOPE.texts(), 60_000, null));
    return mirror.fetch(
        SCOPE,
        desk.folder(),
        (request, check) -> {
          var witnessed = ForgedStory.Past.of(view, request.challenge(), cluster.nowMillis());
          byte[] reply = MemorySigners.edition(view, witnessed, queries, request).toBytes();
          return check.apply(BytePatch.between(new byte[0], reply));
        });
  }

  void reachSite(List<WholeLog> logs) {
    atSite = merged(atSite, logs).branches();
    tell("the site's hub has " + atSite.stream().map(WholeLog::size).toList());
  }

  MemoryHub.View merged(List<WholeLog> some, List<WholeLog> others) {
    var view = new MemoryHub.View(cluster.rosterBranch(), cluster.roster(), some);
    for (WholeLog log : others) {
      view = view.with(log);
    }
    return view;
  }

  /** Roads become erasable, or sealed to the desk or to another reader. */
  void protectRoads() {
    int way = random.nextInt(3);
    VerifyingKey reader = (way == 0 ? desk : team).log().key().verifyingKey();
    OpeningKey key = OpeningKey.of(MemoryCluster.key("road"));
    cluster.change(
        way == 2
            ? ProtectKind.erasable(ROAD.kind(), List.of())
            : new ProtectKind(
                ROAD.kind(),
                List.of(),
                key.sealingKey(),
                List.of(new KindReader("reader", reader)),
                List.of(key.wrappedFor(OpeningKey.sealingKeyOf(reader)))));
    tell("roads are protected in way " + way);
  }

  void backUp() throws IOException {
    backup = desk.backup();
    wrote(desk, "is backed up");
  }

  /** Unless it is then flushed, its log forks. */
  void restore() throws IOException {
    desk.flush();
    desk = backup.backup();
    wrote(desk, "is flushed and restored");
  }

  private void wrote(MemoryUnit unit, String what) throws IOException {
    if (unit == team) {
      team.flush();
    }
    tell("%s, at %d: %s".formatted(unit.folder().self().name(), unit.log().size(), what));
  }

  private Stream<RecordId> seenBy(MemoryUnit unit, Stream<RecordId> ids) {
    List<WholeLog> logs = cluster.hub.view().with(unit.log()).branches();
    return ids.filter(logs.stream().flatMap(log -> log.ids().stream()).toList()::contains);
  }

  private static String superseding(RecordId id) {
    return ",'supersedes':['" + id + "']";
  }

  private long amount() {
    return 20L * (1 + random.nextInt(6));
  }

  private boolean seldom() {
    return random.nextInt(5) == 0;
  }

  <T> T any(List<T> some) {
    return some.get(random.nextInt(some.size()));
  }
}
