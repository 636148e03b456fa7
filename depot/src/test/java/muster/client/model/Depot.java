package muster.client.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import muster.client.MemoryCluster;
import muster.client.MemoryHub;
import muster.client.MemoryUnit;
import muster.client.carry.Rewriter;
import muster.client.count.CountRequest;
import muster.client.count.SumChangedException;
import muster.client.decision.Decision;
import muster.client.input.RefusedException;
import muster.client.model.DepotTruth.Counted;
import muster.client.model.DepotTruth.Entered;
import muster.client.model.DepotTruth.Ledger;
import muster.client.model.DepotTruth.Meaning;
import muster.client.model.DepotTruth.Move;
import muster.client.model.DepotTruth.Returned;
import muster.client.model.DepotTruth.Road;
import muster.client.outbox.Copier;
import muster.client.outbox.IdInUseException;
import muster.proof.file.ProofFile;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Cause;
import muster.proof.merge.Keys;

/** One seeded day at a depot: what its people do, through the real client, and what they meant. */
final class Depot {
  static final Keys WATER = Keys.one("supply", "water");
  static final Keys ROAD = Keys.one("road", "R12");
  static final int UNITS = 3;

  /** Longer than any action takes, so that times follow the order of events. */
  private static final long STEP_MILLIS = 10_000;

  interface Action {
    void run() throws IOException;
  }

  private record Waybill(Entered entry, RecordId id, long timeMillis) {}

  private record Truck(String ref, int unit, Move take) {}

  /** A count that has been made and not yet typed in. */
  private record Counting(ProofFile before, Set<Move> known, Set<Move> shelf, long endMillis) {}

  final MemoryCluster cluster;
  final DepotTruth truth = new DepotTruth();
  final Random random;

  private final Map<String, Integer> reached;
  private final List<String> story = new ArrayList<>();
  private final List<MemoryUnit> units = new ArrayList<>();
  private final List<MemoryUnit> backups = new ArrayList<>();
  private final List<MemoryUnit> revoked = new ArrayList<>();
  private final List<Waybill> waybills = new ArrayList<>();
  private final List<Truck> trucks = new ArrayList<>();
  private final List<Move> returned = new ArrayList<>();
  private final Set<Op> refused = EnumSet.noneOf(Op.class);
  private final Map<Frontier, List<Cause>> doubtsAt = new HashMap<>();
  private final Map<Frontier, Long> sumAt = new HashMap<>();
  private final PaperLedger ledger;
  private Counting counting;
  private int serial;
  private int uncountedSerial;
  private List<Cause> lastDoubts = List.of();

  Depot(Path folder, int seed, Map<String, Integer> reached) throws IOException {
    this.cluster = new MemoryCluster(folder);
    this.random = new Random(new Random(seed).nextLong());
    this.reached = reached;
    this.ledger = new PaperLedger(folder, cluster, random);
    story.add("seed " + seed);
    for (int unit = 0; unit < UNITS; unit++) {
      units.add(cluster.enrol("u" + unit));
      backups.add(units.getLast().backup());
    }
  }

  MemoryUnit unit(int index) {
    return units.get(index);
  }

  /** What a unit would read once it has flushed. */
  MemoryHub.View viewOf(int unit) {
    return cluster.hub.view().with(unit(unit).log());
  }

  void flushAll() throws IOException {
    for (MemoryUnit unit : units) {
      unit.flush();
    }
  }

  /** With a name, or else with an id alone. A typo makes it too small. */
  void deliver(int unit, String key, long amount, boolean named, boolean typo) throws IOException {
    Move move = truth.move("WB-" + serial++, amount);
    Entered entry = new Entered(move, typo ? amount / 2 : amount, serial++);
    long timeMillis = unit(unit).nowMillis();
    RecordId id = enter(unit, key, entry, timeMillis, named ? "name" : "id", "");
    if (id != null && named && key.equals(WATER.text())) {
      waybills.add(new Waybill(entry, id, timeMillis));
    }
  }

  /** Another copy of a waybill is typed in, perhaps at another unit. */
  void enterAgain(int unit, boolean onlyIfRight) throws IOException {
    Waybill one = any(waybills);
    if (one != null && (!onlyIfRight || one.entry.amount() == one.entry.move().amount())) {
      enter(unit, WATER.text(), one.entry, one.timeMillis, "name", "");
    }
  }

  void correct(int unit) throws IOException {
    Waybill typo =
        any(
            waybills.stream()
                .filter(one -> one.entry.amount() != one.entry.move().amount())
                .toList());
    if (typo != null) {
      Entered right = new Entered(typo.entry.move(), typo.entry.move().amount(), serial++);
      enter(
          unit, WATER.text(), right, typo.timeMillis, "name", ",'supersedes':['" + typo.id + "']");
      waybills.remove(typo);
      reach("correction");
    }
  }

  private RecordId enter(
      int unit, String key, Entered entry, long timeMillis, String field, String more)
      throws IOException {
    String line =
        "{'kind':'supply','key':'%s','op':'add','value':%d,'time':%d,'%s':'%s'%s}"
            .formatted(key, entry.amount(), timeMillis, field, entry.move().handle(), more);
    return write(unit, Op.ADD, entry, () -> unit(unit).queue(line));
  }

  /** A delivery is written in the ledger, and perhaps wrongly. */
  void growLedger(boolean typo) {
    Move move = truth.move("WB-" + serial++, 2 + random.nextInt(50));
    ledger.add(new Entered(move, typo ? move.amount() / 2 : move.amount(), serial++));
    tell("the ledger gets " + move);
  }

  void mendLedger() {
    ledger.mend(serial++, 0);
  }

  /** A change to a counted row is in doubt, since it may be goods that came or went. */
  void mendUncountedRows(int unit) throws IOException {
    if (!isCounting()) {
      ledger.mend(serial++, uncountedSerial);
      importLedger(unit, false, true);
      unit(unit).flush();
    }
  }

  void importLedger(int unit, boolean stale, boolean withHub) throws IOException {
    Ledger meaning = ledger.copy(stale, serial++);
    if (meaning != null
        && write(unit, Op.SHEET, meaning, () -> ledger.importAt(unit(unit), meaning, withHub))
            != null) {
      reach("import");
    }
  }

  void undoLedger(int unit, boolean withHub) throws IOException {
    Ledger none = new Ledger(List.of(), serial, serial++);
    if (write(unit, Op.SHEET, none, () -> ledger.undoAt(unit(unit), withHub)) != null) {
      reach("undo");
    }
  }

  /** Returns whether it was a go, which the truth must allow. */
  boolean take(int unit, long amount) throws IOException {
    String ref = "T" + serial++;
    long stock = truth.stocks(viewOf(unit)).stream().mapToLong(Long::longValue).max().orElseThrow();
    RecordId id = write(unit, Op.ADD, null, () -> unit(unit).takes(ref, WATER, amount));
    if (id != null) {
      assertThat(stock).as(this::told).isGreaterThanOrEqualTo(amount);
      Move take = truth.move(id.text(), -amount);
      truth.note(id, new Entered(take, -amount, serial++));
      trucks.add(new Truck(ref, unit, take));
      reach("take");
    }
    return id != null;
  }

  /** As after a lost reply. Its unit must know of the take. */
  void askAgain(int unit) throws IOException {
    Truck truck = any(trucks);
    if (truck != null && isOwnAndOnRecord(truck, unit)) {
      RecordId id = write(unit, Op.ADD, null, () -> unit(unit).takes(truck.ref, WATER, 1));
      assertThat(id).as(this::told).isNull();
      reach("retry");
    }
  }

  private boolean isOwnAndOnRecord(Truck truck, int unit) {
    RecordId take = RecordId.parse(truck.take.handle());
    return take.unit() == unit(unit).log().unit()
        && viewOf(unit).branches().stream().anyMatch(branch -> branch.ids().contains(take));
  }

  /** The goods go back on the shelf. */
  void cancel(int unit) throws IOException {
    Truck truck = any(trucks);
    if (truck != null) {
      RecordId id = write(unit, Op.ADD, null, () -> unit(unit).cancel(truck.ref));
      if (id != null) {
        Move back = new Move("back from " + truck.ref, -truck.take.amount());
        if (!returned.contains(back)) {
          returned.add(truth.move(back.handle(), back.amount()));
        }
        truth.note(id, new Returned(truck.take, back));
        reach("cancellation");
      }
    }
  }

  /** From here on, no truck that has left comes back. */
  void forgetTrucks() {
    trucks.clear();
  }

  /** A careful person names the goods on the shelf that the hub does not know of. */
  void countNow(int unit, boolean careful) throws IOException {
    Set<Move> shelf = countShelf();
    String[] includes = careful ? unknown(shelf, truth.onRecord(viewOf(unit))) : new String[0];
    if (write(
            unit,
            Op.COUNT,
            new Counted(shelf),
            () -> unit(unit).count(WATER, DepotTruth.total(shelf), includes))
        != null) {
      reach("count");
    }
  }

  /** A careful count, whose hub answers only after something else has happened. */
  void countSlowly(int unit, Action meanwhile) throws IOException {
    cluster.hub.duringNextRead(() -> {
      nextStep();
      meanwhile.run();
      nextStep();
    });
    countNow(unit, true);
  }

  /** Whether a command that writes such records has ever been refused. */
  boolean wasRefused(Op op) {
    return refused.contains(op);
  }

  void resolve(int unit) throws IOException {
    Set<Move> shelf = countShelf();
    if (write(
            unit,
            Op.COUNT,
            new Counted(shelf),
            () -> unit(unit).resolve(WATER, DepotTruth.total(shelf)))
        != null) {
      reach("resolution");
    }
  }

  /** Takes a proof, counts the shelf, or types the count in, whichever comes next. */
  void goOnCounting(int unit, boolean careful) throws IOException {
    Counting so = counting;
    if (so == null) {
      Set<Move> known = truth.onRecord(viewOf(unit));
      counting = new Counting(unit(unit).beginCount(WATER), known, null, 0);
      tell("u%d takes a proof".formatted(unit));
    } else if (so.shelf == null) {
      counting = new Counting(so.before, so.known, countShelf(), cluster.nowMillis());
    } else {
      counting = null;
      var found =
          MemoryUnit.found(
              WATER,
              DepotTruth.total(so.shelf),
              careful ? unknown(so.shelf, so.known) : new String[0]);
      boolean givesTime = careful || random.nextBoolean();
      var request = new CountRequest(found, so.before, careful, givesTime ? so.endMillis : null);
      unit(unit).flush();
      if (write(unit, Op.COUNT, new Counted(so.shelf), () -> unit(unit).count(request)) != null) {
        reach("count from a proof");
      }
    }
  }

  boolean isCounting() {
    return counting != null;
  }

  /** It may find goods that are on no record. */
  private Set<Move> countShelf() {
    uncountedSerial = serial;
    if (random.nextBoolean()) {
      truth.move("found " + serial++, 1 + random.nextInt(9));
    }
    tell("the shelf is counted: " + DepotTruth.total(truth.shelf()));
    return truth.shelf();
  }

  private static String[] unknown(Set<Move> shelf, Set<Move> known) {
    return shelf.stream()
        .filter(move -> !known.contains(move))
        .map(Move::handle)
        .sorted()
        .toArray(String[]::new);
  }

  void reportRoad(int unit, boolean open) throws IOException {
    String line =
        "{'kind':'road','key':'R12','op':'set','value':{'open':%s,'remark':%d}}"
            .formatted(open, random.nextInt(3));
    write(unit, Op.SET, new Road(open, serial++), () -> unit(unit).queue(line));
  }

  void resolveRoad(int unit) throws IOException {
    write(
        unit, Op.SET, new Road(true, serial++), () -> unit(unit).resolve(ROAD, "{\"open\":true}"));
  }

  /** Returns whether it was a go, which the truth must allow. */
  boolean askRoad(int unit) throws IOException {
    Decision[] made = {null};
    boolean open = truth.isOpen(viewOf(unit));
    List<String> terms = List.of("road:R12:open=true");
    write(unit, Op.LOG, null, () -> made[0] = unit(unit).decide("R" + serial++, terms, List.of()));
    boolean go = made[0] != null && made[0].verdict().equals(Decision.GO);
    if (go) {
      assertThat(open).as(this::told).isTrue();
      reach("open road");
    }
    return go;
  }

  void backUp(int unit) throws IOException {
    backups.set(unit, unit(unit).backup());
  }

  /** Unless it is flushed, what it writes next may fork its log. */
  void restore(int unit, boolean flushes) throws IOException {
    units.set(unit, backups.get(unit).backup());
    tell("u%d is restored to %d records".formatted(unit, unit(unit).log().size()));
    if (flushes) {
      unit(unit).flush();
    }
    reach("restore");
  }

  /** Revokes a unit somewhere in its saved log, and gives its name to a new one. */
  void replace(int unit, boolean carries, boolean cutShort) throws IOException {
    MemoryUnit old = unit(unit);
    int keep = random.nextInt(savedSize(old) + 1);
    cluster.revoke(old, keep);
    revoked.add(old);
    units.set(unit, cluster.enrol("u" + unit));
    backUp(unit);
    tell("u%d is revoked at %d, and replaced".formatted(unit, keep));
    if (carries && write(unit, Op.LOG, null, () -> unit(unit).carryFrom(old)) == null && cutShort) {
      int size = unit(unit).log().size();
      cluster.hub.take(unit(unit).log().prefix(random.nextInt(size + 1)));
      restore(unit, true);
    }
    reach(carries ? "carry" : "revocation");
  }

  /** Its queued records go to the end of a saved branch, and the originals may yet turn up. */
  void writeAgain(int unit) throws IOException {
    MemoryUnit stuck = unit(unit);
    restore(unit, true);
    Entry end = unit(unit).end();
    Iterator<FieldRecord> copies =
        Rewriter.originals(
                stuck.folder().disk(),
                stuck.outbox(),
                end,
                unit(unit).log()::visit,
                cluster.roster(),
                this::tell)
            .map(new Copier()::copy)
            .iterator();
    write(unit, Op.LOG, null, () -> unit(unit).appendCarried(end, copies));
    if (random.nextBoolean()) {
      cluster.hub.take(stuck.log());
    }
    reach("writing again");
  }

  void moveCutOff() {
    MemoryUnit old = any(revoked);
    if (old != null) {
      int keep = random.nextInt(savedSize(old) + 1);
      cluster.revoke(old, keep);
      tell("the cut-off of %s moves to %d".formatted(nameOf(old.log().unit()), keep));
      reach("moved cut-off");
    }
  }

  void loseSaved(int unit) {
    int keep = random.nextInt(unit(unit).log().size() + 1);
    cluster.hub.loseFrom(unit(unit).log().unit(), keep);
    tell("the hubs keep %d of u%d".formatted(keep, unit));
    reach("loss");
  }

  boolean keepsAllOfItsLog(int unit) {
    return unit(unit).keepsAll();
  }

  private int savedSize(MemoryUnit unit) {
    int size = unit.log().size();
    while (!isAtHub(unit, size)) {
      size--;
    }
    return size;
  }

  private boolean isAtHub(MemoryUnit unit, int size) {
    return cluster.hub.view().branches().stream()
        .anyMatch(held -> held.includes(unit.log().prefix(size)));
  }

  /** The power fails somewhere in the action, or just after it. */
  void kill(int unit, Action during) throws IOException {
    MemoryUnit device = unit(unit);
    device.flush();
    device.dieAfter(random.nextInt(40));
    tell("u%d will lose power".formatted(unit));
    try {
      during.run();
    } catch (IOException | UncheckedIOException e) {
      assertThat(device.hasDied()).as("%s", e).isTrue();
    }
    device.restart();
    reach("kill");
  }

  /** Returns the id of the first record with that op which the action has left in the log. */
  private RecordId write(int unit, Op op, Meaning meaning, Action action) throws IOException {
    MemoryUnit device = unit(unit);
    device.forgetWritten();
    try {
      action.run();
    } catch (RefusedException | IdInUseException | SumChangedException e) {
      refused.add(op);
      tell("u%d is refused: %s".formatted(unit, e.getMessage()));
    } catch (IOException | UncheckedIOException e) {
      if (!device.hasDied()) {
        throw e;
      }
    }
    if (device.hasDied()) {
      device.restart();
    }
    RecordId first = null;
    for (int position : device.written()) {
      FieldRecord record = device.log().records().get(position);
      tell(describe(device, position, record));
      if (first == null && record.op() == op && record.details().origin() == null) {
        first = device.log().idAt(position);
      }
    }
    if (first != null && meaning != null) {
      truth.note(first, meaning);
    }
    return first;
  }

  private String describe(MemoryUnit unit, int position, FieldRecord record) {
    return "%s #%d: %s %s %.40s %s %s at %d%s%s"
        .formatted(
            nameOf(unit.log().unit()),
            position,
            record.op().text(),
            record.key(),
            record.valueText(),
            record.details().name(),
            record.details().role(),
            record.timeMillis() % 10_000_000 / 1000,
            record.details().count() == null ? "" : " with " + record.details().count().names(),
            record.details().origin() == null
                ? ""
                : " copying #" + record.details().origin().position());
  }

  private String nameOf(long unit) {
    return cluster.roster().unit(unit).name()
        + "@"
        + cluster.roster().units().indexOf(cluster.roster().unit(unit));
  }

  /** Whatever a reader has, the sum is true or in doubt. Returns whether it is in doubt. */
  boolean check(MemoryHub.View view) {
    List<Cause> doubts = doubtsAt.computeIfAbsent(view.frontier(), _ -> view.doubts(WATER));
    if (!doubts.isEmpty()) {
      lastDoubts = doubts;
      reach("doubt");
      return true;
    }
    long sum = sumAt.computeIfAbsent(view.frontier(), _ -> view.sum(WATER));
    assertThat(sum).as(this::told).isIn(truth.stocks(view));
    reach("sure sum");
    return false;
  }

  void nextStep() {
    cluster.pass(STEP_MILLIS);
  }

  void tell(String event) {
    story.add(event);
  }

  String told() {
    return String.join("\n", story) + "\nlast doubts: " + lastDoubts;
  }

  private void reach(String what) {
    reached.merge(what, 1, Integer::sum);
  }

  private <T> T any(List<T> some) {
    return some.isEmpty() ? null : some.get(random.nextInt(some.size()));
  }
}
