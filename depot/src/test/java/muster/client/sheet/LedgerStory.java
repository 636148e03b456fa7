package muster.client.sheet;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A clerk keeps a ledger of two goods, and a desk counts them. Both sums are judged after every
 * step.
 */
final class LedgerStory {
  private static final List<String> KEYS = List.of("w", "r");

  enum Habit {
    /** Rows are added at the end, and no unit asks a hub. */
    APPENDED,
    /** Rows are inserted anywhere. */
    INSERTED,
    /** The same with a column of waybills, and with remarks that get edited. */
    REMARKED,
    /**
     * Rows name one of two donors. They are added at the end, and the file is sorted by its key.
     */
    SORTED,
    /** Rows are added at the end, some with a wrong amount or key that is mended later. */
    MENDED,
    /**
     * Rows have waybills. They are mistyped in both cells too, deleted, sorted and left out by a
     * filter. Imports are undone, and wait in the outbox during counts.
     */
    ROUGH;

    boolean isClean() {
      return this != MENDED && this != ROUGH;
    }

    boolean hasWaybills() {
      return this == REMARKED || this == ROUGH;
    }
  }

  /** From the best to the worst. */
  enum Outcome {
    RIGHT,
    RIGHT_IN_DOUBT,
    WRONG_IN_DOUBT,
    /** Another true story gives the same files. */
    EXCUSED,
    WRONG
  }

  /**
   * Why a sum may be off by a line's amount. journal/rows-with-no-name.md has both stories of each.
   */
  enum Excuse {
    /** A line was mended, and an equal one came. It is the file of an insertion or a sort. */
    MASKED_MEND,
    /** A line gave its place to an equal one. It is the file of a corrected waybill. */
    REPLACED_LINE,
    /** A line's remark changed while it was left out. It is the file of a new delivery. */
    EDITED_WHILE_LEFT_OUT
  }

  private record Leeway(Excuse excuse, Line line) {}

  private record Line(int delivery, String key, int amount, String remark) {
    boolean addsTheSameAs(Line other) {
      return key.equals(other.key) && amount == other.amount;
    }
  }

  private record Stocktake(long amount, Set<Integer> deliveries) {}

  final List<String> told = new ArrayList<>();
  final Set<Excuse> excusesUsed = EnumSet.noneOf(Excuse.class);
  private final ImportSite site;
  private final Random random;
  private final Habit habit;

  /** Whether two units take turns and ask a hub. Otherwise one imports, and may lose its link. */
  private final boolean shared;

  private final List<Line> truth = new ArrayList<>(List.of(new Line(0, "w", 70, "")));
  private final List<Line> file = new ArrayList<>(truth);
  private final Map<Integer, Line> lastImported = new HashMap<>();
  private final Map<String, Stocktake> counts = new HashMap<>();

  private final Set<Integer> confused = new HashSet<>();
  private final Set<Integer> returnedAsNew = new HashSet<>();
  private final List<Leeway> leeways = new ArrayList<>();
  private List<Line> imported = List.of();
  private List<Line> atHub = List.of();
  private boolean undone;
  private Outcome worst = Outcome.RIGHT;

  LedgerStory(ImportSite site, long seed, Habit habit) {
    this.site = site;
    this.random = new Random(seed * 0x9e3779b97f4a7c15L);
    this.habit = habit;
    shared = habit != Habit.ROUGH || seed % 2 == 0;
  }

  Outcome play() throws IOException {
    for (int steps = 5 + random.nextInt(25); steps > 0; steps--) {
      int row = random.nextInt(file.size());
      Line line = file.get(row);
      switch (random.nextInt(habit == Habit.ROUGH ? 14 : habit.hasWaybills() ? 9 : 8)) {
        case 0, 1 -> load(file);
        case 2 -> count(line.key);
        case 3 -> {
          if (habit == Habit.SORTED) {
            sort();
          } else {
            file.set(row, truth.get(line.delivery));
          }
        }
        case 8 -> file.set(row, new Line(line.delivery, line.key, line.amount, "seen" + steps % 3));
        case 9 -> sort();
        case 10 -> load(file.stream().filter(one -> one.key.equals(line.key)).toList());
        case 11 -> file.removeIf(one -> one.equals(line) && one.delivery > 0);
        case 12 -> undo();
        case 13 -> link(shared || !site.unit("u0").online);
        default -> deliver();
      }
    }
    file.replaceAll(line -> truth.get(line.delivery));
    load(file);
    link(true);
    return worst;
  }

  private void sort() {
    file.sort(Comparator.comparing(Line::key));
  }

  private void deliver() {
    Line line = anyLine();
    Line other = anyLine();
    truth.add(line);
    int slip = habit.isClean() ? -1 : random.nextInt(8);
    boolean both = habit == Habit.ROUGH && slip == 2;
    file.add(
        habit == Habit.APPENDED || habit == Habit.SORTED || habit == Habit.MENDED
            ? file.size()
            : random.nextInt(file.size() + 1),
        new Line(
            line.delivery,
            slip == 0 || both ? other.key : line.key,
            slip == 1 || both ? other.amount : line.amount,
            ""));
  }

  private Line anyLine() {
    return new Line(
        truth.size(),
        KEYS.get(random.nextInt(3) / 2),
        List.of(10, 50, 100).get(random.nextInt(3)),
        "");
  }

  /** Goods that are typed in after a count look new, so the ledger has had them all. */
  private void count(String key) throws IOException {
    if (!file.stream().allMatch(line -> lastImported.containsKey(line.delivery))) {
      load(file);
    }
    long amount = 1000L + told.size();
    site.unit("u2").count(key, amount);
    counts.put(key, new Stocktake(amount, Set.copyOf(lastImported.keySet())));
    if (site.unit("u0").online || atHub.equals(imported)) {
      leeways.removeIf(leeway -> leeway.line.key.equals(key));
    }
    told.add("count " + key);
    judge();
  }

  private void load(List<Line> lines) throws IOException {
    String text = lines.stream().map(this::textOf).collect(Collectors.joining("~"));
    TableFile table =
        site.table(
            (habit.hasWaybills()
                    ? "k,v,waybill,remark~"
                    : habit == Habit.SORTED ? "k,v,donor~" : "k,v~")
                + text);
    String options = "add --totals keep --sheet s";
    if (habit == Habit.APPENDED) {
      site.unit("u0").load(table, options);
      site.unit("u1").load(table, options);
    } else if (shared) {
      site.unit("u" + random.nextInt(2)).agree(table, options + " --hub");
    } else {
      site.unit("u0").agree(table, options);
    }
    Files.delete(table.content());
    lines.forEach(line -> excuseIfMasked(line, lines));
    excuseReplacedLines(lines);
    lines.forEach(line -> lastImported.put(line.delivery, line));
    undone = false;
    noteImport(lines, text);
  }

  private void excuseIfMasked(Line line, List<Line> lines) {
    Line before = lastImported.get(line.delivery);
    if (before == null || before.equals(line)) {
      return;
    }
    if (!imported.contains(before) && !before.remark.equals(line.remark)) {
      returnedAsNew.add(line.delivery);
    }
    if (returnedAsNew.contains(line.delivery)) {
      excuse(Excuse.EDITED_WHILE_LEFT_OUT, line);
    } else if (imported.contains(before) && copies(before, lines) >= copies(before, imported)) {
      excuse(Excuse.MASKED_MEND, before, line);
    }
    if (confused.contains(line.delivery)) {
      excuse(Excuse.REPLACED_LINE, line);
    }
  }

  private void excuse(Excuse excuse, Line... lines) {
    Stream.of(lines).forEach(line -> leeways.add(new Leeway(excuse, line)));
  }

  /** Whether the sum is that of a story in which some excused lines are new, or are old. */
  private boolean isExcused(String key, long error) {
    Map<Long, Excuse> errors = new HashMap<>();
    for (Leeway leeway : leeways) {
      if (leeway.line.key.equals(key)) {
        for (long other : Stream.concat(Stream.of(0L), errors.keySet().stream()).toList()) {
          errors.putIfAbsent(other + leeway.line.amount, leeway.excuse);
          if (leeway.excuse != Excuse.EDITED_WHILE_LEFT_OUT) {
            errors.putIfAbsent(other - leeway.line.amount, leeway.excuse);
          }
        }
      }
    }
    Stream.ofNullable(errors.get(error)).forEach(excusesUsed::add);
    return errors.containsKey(error);
  }

  /**
   * A line that gives its place to an equal one has the bytes of one whose waybill was corrected.
   * For that reason, a line whose remark changed as an equal one came may be either of the two.
   */
  private void excuseReplacedLines(List<Line> lines) {
    List<Line> gone =
        imported.stream()
            .filter(old ->
                lines.stream()
                    .noneMatch(line ->
                        line.delivery == old.delivery
                            && (line.addsTheSameAs(old) || line.remark.equals(old.remark))))
            .toList();
    for (Line old : imported) {
      if (habit.hasWaybills() && !lines.contains(old)) {
        if (confused.contains(old.delivery)) {
          excuse(Excuse.REPLACED_LINE, old);
        }
        boolean remarked =
            lines.stream()
                .anyMatch(line -> line.delivery == old.delivery && line.addsTheSameAs(old));
        lines.stream()
            .filter(line ->
                remarked && line.addsTheSameAs(old) && !lastImported.containsKey(line.delivery))
            .forEach(twin -> confused.addAll(List.of(old.delivery, twin.delivery)));
      }
    }
    int found = 0;
    for (Line line : lines) {
      Line old = found < imported.size() ? imported.get(found) : null;
      found +=
          old != null
                  && old.addsTheSameAs(line)
                  && (old.delivery == line.delivery || !lines.contains(old))
              ? 1
              : 0;
    }
    if (found == imported.size()) {
      gone.forEach(
          old -> excuse(habit.hasWaybills() ? Excuse.REPLACED_LINE : Excuse.MASKED_MEND, old));
      lines.stream()
          .filter(line ->
              habit.hasWaybills() && gone.stream().anyMatch(old -> old.delivery == line.delivery))
          .forEach(line -> excuse(Excuse.REPLACED_LINE, line));
    }
  }

  private long copies(Line line, List<Line> lines) {
    return lines.stream().map(this::textOf).filter(textOf(line)::equals).count();
  }

  private String textOf(Line line) {
    return line.key
        + ","
        + line.amount
        + (habit.hasWaybills() ? ",WB" + line.delivery + "," + line.remark : "")
        + (habit == Habit.SORTED ? ",donor" + line.delivery % 2 : "");
  }

  private void undo() throws IOException {
    if (!imported.isEmpty() && !undone && site.unit("u0").online) {
      site.unit("u0").undo("--sheet s --hub");
      undone = true;
      noteImport(imported, "undo");
    }
  }

  private void link(boolean online) throws IOException {
    SiteUnit unit = site.unit("u0");
    unit.online = online;
    if (online) {
      unit.meetHub();
    }
    noteImport(imported, online ? "link" : "no link");
  }

  private void noteImport(List<Line> lines, String text) {
    imported = List.copyOf(lines);
    atHub = site.unit("u0").online ? (undone ? List.of() : imported) : atHub;
    told.add(text);
    judge();
  }

  private void judge() {
    Set<String> doubts = site.doubts();
    String values = site.values();
    for (String key : KEYS) {
      Stocktake count = counts.getOrDefault(key, new Stocktake(0, Set.of()));
      long shelf =
          count.amount
              + atHub.stream()
                  .filter(line -> line.key.equals(key) && !count.deliveries.contains(line.delivery))
                  .mapToLong(Line::amount)
                  .sum();
      long sum =
          Stream.of(values.split(" "))
              .filter(one -> one.startsWith(key))
              .mapToLong(one -> Long.parseLong(one.substring(2)))
              .sum();
      Outcome outcome;
      if (doubts.contains(key)) {
        outcome = sum == shelf ? Outcome.RIGHT_IN_DOUBT : Outcome.WRONG_IN_DOUBT;
      } else {
        outcome =
            sum == shelf
                ? Outcome.RIGHT
                : isExcused(key, sum - shelf) ? Outcome.EXCUSED : Outcome.WRONG;
      }
      worst = Collections.max(List.of(worst, outcome));
      if (outcome == Outcome.WRONG) {
        told.add("%s is %d for %d".formatted(key, sum, shelf));
      }
    }
  }
}
