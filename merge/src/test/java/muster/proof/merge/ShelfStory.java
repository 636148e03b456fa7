package muster.proof.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A random story of one shelf, and the {@link Transcript} of what three units wrote about it. It
 * knows what is truly on the shelf, and nothing of the merge.
 */
final class ShelfStory {
  /** How people work. In all but the first, clocks are slow, and units are restored and carried. */
  enum Habit {
    /** Hubs have all that was written before a count, and the counter names the other waybills. */
    CLEAN,
    /** A late entry is given its true time. */
    TRUE_TIMES,
    /** A late entry is dated as it is typed, and the counter names it. */
    NAMED_IN_COUNTS,
    /** The ledger has no times and no waybills, and is imported before each count. */
    BARE_LEDGER,
    /**
     * A late entry is dated or named. Waybills are mistyped, mended and reused, and counts retyped.
     */
    HOSTILE,
    /** A late entry is neither dated nor named, so it has the bytes of a new delivery. */
    CARELESS
  }

  private record Delivery(String waybill, int amount, long time) {}

  private record Take(String label, int amount) {}

  /** What a branch's last import wrote. */
  private record Imported(List<Delivery> rows, List<String> names, String parts) {}

  private static final class Branch {
    final String name;
    final List<String> labels = new ArrayList<>();
    final Map<String, Imported> imports = new HashMap<>();
    int sent;

    Branch(String name) {
      this.name = name;
    }
  }

  private final Random random;
  private final Habit habit;
  private final List<String> lines = new ArrayList<>();
  private final List<Branch> branches = new ArrayList<>();
  private final List<Branch> units = new ArrayList<>();
  private final Waybills waybills;
  private final boolean sealed;
  private final List<Delivery> ledger = new ArrayList<>();
  private final Map<Delivery, Integer> typos = new HashMap<>();
  private final List<List<Delivery>> savedFiles = new ArrayList<>();
  private final Set<String> versions = new LinkedHashSet<>();
  private final List<Take> takes = new ArrayList<>();
  private final List<Imported> imports = new ArrayList<>();
  private final int slowBy;
  private long now = 1000;
  private long shelf;
  private boolean revoked;
  private boolean mendLooksInserted;

  /** After so many steps, all paperwork is done, so that the records can tell what is there. */
  ShelfStory(long seed, Habit habit, int steps) {
    this.random = new Random(seed * 0x9e3779b97f4a7c15L);
    this.habit = habit;
    sealed = seed % 2 == 1;
    waybills = new Waybills(random, habit, (unit, record) -> write(units.get(unit), record));
    slowBy = habit == Habit.CLEAN ? 0 : 25 * random.nextInt(2);
    Stream.of("A", "B", "C").forEach(name -> units.add(branch(name)));
    write(units.getFirst(), "add water 0");
    for (int step = 0; step < steps; step++) {
      now += 10;
      step(random.nextInt(units.size()));
    }
    now += 10;
    while (!waybills.areAllTyped()) {
      waybills.typeIn(now);
    }
    typos.clear();
    importFile(anyOf(units), file(), true);
  }

  List<String> lines() {
    return lines;
  }

  long shelf() {
    return shelf;
  }

  /**
   * Whether, since the last count, an importer got a mended file that inserting rows in the last
   * would give too.
   */
  boolean mendLooksInserted() {
    return mendLooksInserted;
  }

  /** The line of one more count, once hubs have everything. */
  String recount() {
    now += 100;
    branches.forEach(branch -> branch.sent = branch.labels.size());
    write(units.getFirst(), "count water " + shelf + " time=" + now + covers());
    return lines.getLast();
  }

  private void step(int index) {
    Branch unit = units.get(index);
    switch (random.nextInt(habit == Habit.CLEAN ? 17 : 24)) {
      case 0, 1, 2 -> shelf += waybills.deliver(now);
      case 3, 4 -> waybills.typeIn(now);
      case 5, 6 -> take(unit);
      case 7 -> cancel(unit);
      case 8, 9, 10 -> addToLedger();
      case 11, 12 -> importFile(unit, file(), habit == Habit.CLEAN || random.nextInt(4) > 0);
      case 13, 14, 17, 18 -> unit.sent = unit.labels.size();
      case 15, 16 -> count(units.get(random.nextInt(2)));
      case 19 -> typos.clear();
      case 20 -> importFile(unit, savedFiles.isEmpty() ? List.of() : anyOf(savedFiles), false);
      case 21 -> restore(index);
      case 22 -> carry(index);
      default -> undo(unit);
    }
  }

  private Delivery deliver() {
    Delivery delivery = new Delivery("WB-" + now, 50 + 50 * random.nextInt(2), now);
    shelf += delivery.amount;
    return delivery;
  }

  private void take(Branch unit) {
    int amount = 10 + 10 * random.nextInt(2);
    if (shelf >= amount && (habit != Habit.CLEAN || waybills.areAllTyped())) {
      shelf -= amount;
      takes.add(
          new Take(write(unit, "add water " + -amount + " role=take" + timeAt(unit)), amount));
    }
  }

  /** The truck comes back loaded. */
  private void cancel(Branch unit) {
    if (!takes.isEmpty()) {
      Take take = takes.remove(random.nextInt(takes.size()));
      shelf += take.amount;
      write(unit, "add water 0 role=cancel supersedes=" + take.label + timeAt(unit));
    }
  }

  private void addToLedger() {
    ledger.add(deliver());
    if (habit != Habit.CLEAN && random.nextInt(5) == 0) {
      typos.put(
          ledger.getLast(),
          anyOf(habit == Habit.BARE_LEDGER ? List.of(10, 50, 100, 500) : List.of(10, 50, 100)));
    }
    savedFiles.add(file());
  }

  private List<Delivery> file() {
    return ledger.stream()
        .map(row -> new Delivery(row.waybill, typos.getOrDefault(row, row.amount), row.time))
        .toList();
  }

  /** It builds on the branch's own last import if the file has only grown since. */
  private void importFile(Branch unit, List<Delivery> rows, boolean knowsVersions) {
    if (rows.isEmpty()) {
      return;
    }
    Imported last =
        unit.imports.get(
            unit.labels.reversed().stream()
                .filter(unit.imports::containsKey)
                .findFirst()
                .orElse(""));
    boolean bare = habit == Habit.BARE_LEDGER;
    List<String> names =
        bare
            ? madeNames(rows, knowsVersions && !imports.isEmpty() ? imports.getLast() : last)
            : rows.stream().map(Delivery::waybill).toList();
    boolean grown =
        last != null
            && last.rows.size() <= rows.size()
            && rows.subList(0, last.rows.size()).equals(last.rows)
            && names.subList(0, last.rows.size()).equals(last.names);
    String part = "p" + lines.size();
    for (int i = 0; i < rows.size(); i++) {
      Delivery row = rows.get(i);
      if (last == null || !grown || i >= last.rows.size()) {
        write(
            unit,
            "add water %d row=ledger/%s name=%s time=%d"
                .formatted(row.amount, part, names.get(i), bare ? now : row.time));
      }
    }
    String parts = last != null && grown ? last.parts + "," + part : part;
    String version = rows.stream().map(row -> "" + row.amount).collect(Collectors.joining("+"));
    String follows = knowsVersions ? followedBy(version) : "";
    versions.add(version);
    String sheet = "sheet ledger %s parts=%s time=%d%s".formatted(version, parts, now, follows);
    imports.add(new Imported(rows, names, parts));
    unit.imports.put(write(unit, sheet), imports.getLast());
  }

  /** To list its own would make it a return, which must name each record that it ends. */
  private String followedBy(String version) {
    return list(" follows=", versions.stream().filter(other -> !other.equals(version)));
  }

  /** As the importer names them, which the client's LedgerModelTest runs itself. */
  private List<String> madeNames(List<Delivery> rows, @Nullable Imported last) {
    List<Integer> amounts = rows.stream().map(Delivery::amount).toList();
    List<Integer> before =
        last == null ? List.of() : last.rows.stream().map(Delivery::amount).toList();
    List<String> taken = last == null ? List.of() : last.names;
    List<String> asMended = new ArrayList<>();
    List<String> asInserted = new ArrayList<>();
    int found = 0;
    for (int i = 0; i < rows.size(); i++) {
      String name =
          amounts.stream().limit(i + 1).map(String::valueOf).collect(Collectors.joining("/"));
      name += taken.contains(name) ? "@" + lines.size() : "";
      asMended.add(i < before.size() && before.get(i).equals(amounts.get(i)) ? taken.get(i) : name);
      asInserted.add(
          found < before.size() && before.get(found).equals(amounts.get(i))
              ? taken.get(found++)
              : name);
    }
    mendLooksInserted |= found == before.size() && !asInserted.equals(asMended);
    return found == before.size() ? asInserted : asMended;
  }

  private void undo(Branch unit) {
    if (!versions.isEmpty()) {
      String sheet = "sheet ledger none" + timeAt(unit) + followedBy("none");
      unit.imports.put(write(unit, sheet), new Imported(List.of(), List.of(), "nothing"));
      versions.add("none");
    }
  }

  private void count(Branch unit) {

    if (habit == Habit.CLEAN || habit == Habit.BARE_LEDGER) {
      Branch importer = anyOf(units);
      importFile(importer, file(), true);
      importer.sent = importer.labels.size();
    }
    if (habit == Habit.CLEAN) {
      branches.forEach(branch -> branch.sent = branch.labels.size());
      takes.clear();
    }
    String covers = covers();
    now++;
    if (habit != Habit.CLEAN && random.nextInt(4) == 0) {
      take(anyOf(units));
    }
    shelf -= Math.min(shelf, 7L * random.nextInt(2));
    now++;
    for (List<String> names : waybills.includes()) {
      write(
          unit, "count water " + shelf + " time=" + now + covers + list(" names=", names.stream()));
    }
    mendLooksInserted = false;
  }

  /** The old branch reaches the hubs in the end. */
  private void restore(int index) {
    Branch old = units.get(index);
    if (old.labels.isEmpty() || old.name.startsWith("D")) {
      return;
    }
    int kept = random.nextInt(old.labels.size());
    Branch restored = branch(old.name.charAt(0) + "" + branches.size());
    lines.add("fork " + restored.name + " " + old.labels.get(kept));
    restored.labels.addAll(old.labels.subList(0, kept));
    restored.imports.putAll(old.imports);
    units.set(index, restored);
    write(restored, "log notes 0 time=" + now);
  }

  /** A unit that has not forked passes its name on. Its later records may stand all the same. */
  private void carry(int index) {
    Branch old = units.get(index);
    if (revoked || old.name.length() > 1 || old.labels.size() < 2) {
      return;
    }
    revoked = true;
    int kept = 1 + random.nextInt(old.labels.size() - 1);
    if (random.nextInt(4) > 0) {
      lines.add("revoke " + old.labels.get(kept - 1));
    }
    Branch successor = branch("D");
    for (int times = 1 + random.nextInt(2); times > 0; times--) {
      old.labels.stream().skip(kept).forEach(label -> write(successor, "copy " + label));
    }
    units.set(index, successor);
  }

  private String covers() {
    return list(
        " covers=",
        branches.stream().filter(one -> one.sent > 0).map(one -> one.labels.get(one.sent - 1)));
  }

  private String timeAt(Branch unit) {
    return " time=" + (unit.name.startsWith("C") ? now - slowBy : now);
  }

  private String write(Branch branch, String record) {
    String label = "r" + lines.size();
    String cipher = sealed && record.startsWith("add ") ? " sealed=" + label : "";
    lines.add(label + ": " + branch.name + " " + record + cipher);
    branch.labels.add(label);
    return label;
  }

  private Branch branch(String name) {
    branches.add(new Branch(name));
    return branches.getLast();
  }

  private <T> T anyOf(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private static String list(String field, Stream<String> items) {
    String joined = items.collect(Collectors.joining(","));
    return joined.isEmpty() ? "" : field + joined;
  }
}
