package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Two clerks keep one ledger of waybills, each in a copy of her own, and a desk counts the shelves.
 * The true sums are those of all that either has entered, whatever file she then picked.
 */
final class ClerksStory {
  private static final List<String> KEYS = List.of("water", "rice");
  private static final String SHEET = "add --totals keep --sheet ";
  private static final DateTimeFormatter LOCAL = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss");

  private static final List<Integer> RIVALS_STEPS =
      List.of(0, 0, 0, 0, 3, 3, 3, 3, 3, 3, 3, 3, 3, 7, 7, 10, 12, 12, 13);

  enum Habit {
    /** Each takes the other's latest file before she adds to it, and gives --hub. */
    CAREFUL,
    /** They also forget that, open old copies and the other depot's file, and forget --zone. */
    FORGETFUL,
    /** They also mistype, mend and delete rows, undo, and lose their laptops. */
    ROUGH,
    /** They forget as much, and mostly give no --hub. */
    APART,
    /** They are as rough, and mostly give no --hub. */
    ROUGH_APART,
    /** They are as rough, and drivers report some of the loads too. */
    DRIVERS,
    /** They mostly add and delete rows, and give --hub half the time, so rivals come and go. */
    RIVALS,
    /** They are as rough, and give the sheet new names. */
    RENAMED,
    /** They name rows by waybill and line, while drivers report some loads by the waybill alone. */
    LINES;

    boolean isRough() {
      return this != CAREFUL && this != FORGETFUL && this != APART;
    }

    boolean isApart() {
      return this == APART || this == ROUGH_APART || this == RIVALS;
    }
  }

  enum Outcome {
    RIGHT,
    RIGHT_IN_DOUBT,
    WRONG_IN_DOUBT,
    WRONG
  }

  private record Line(int waybill, String key, int amount, long millis) {}

  private record Stocktake(long amount, Set<Integer> waybills) {}

  private final class Clerk {
    SiteUnit unit;
    List<Line> copy = new ArrayList<>(ledger);

    /** What she has typed since her last import, by waybill. Null stands for a deleted row. */
    final Map<Integer, @Nullable Line> edits = new LinkedHashMap<>();

    SiteUnit.@Nullable Backup backup;

    Clerk(SiteUnit unit) {
      this.unit = unit;
    }
  }

  final List<String> told = new ArrayList<>();
  int imports;
  int refusals;
  int accepted;

  /** Whether a count found goods that were typed in later, which must raise a doubt. */
  boolean countedUnentered;

  private final ImportSite site;
  private final Random random;
  private final Habit habit;
  private final boolean named;
  private final @Nullable ZoneId zone;
  private final List<Line> truth = new ArrayList<>();
  private final List<Line> forms = new ArrayList<>();
  private final List<List<Line>> editions = new ArrayList<>();
  private final Map<String, Stocktake> counts = new HashMap<>();
  private final Set<Integer> everEntered = new HashSet<>();
  private final List<Clerk> clerks = new ArrayList<>();

  /** All that has been entered on purpose. */
  private List<Line> ledger = new ArrayList<>();

  private String sheet = "ledger";
  private boolean undone;
  private boolean changed;
  private Outcome worst = Outcome.RIGHT;

  ClerksStory(ImportSite site, long seed, Habit habit) {
    this.site = site;
    this.random = new Random(seed * 0x9e3779b97f4a7c15L);
    this.habit = habit;
    named = random.nextBoolean() || habit == Habit.LINES;
    zone =
        random.nextBoolean()
            ? null
            : ZoneId.of(random.nextBoolean() ? "Asia/Kathmandu" : "America/Lima");
  }

  Outcome play() throws IOException {
    clerks.addAll(List.of(new Clerk(site.unit("u0")), new Clerk(site.unit("u1"))));
    site.unit("u2")
        .load(tableOf(otherDepot()), "add --totals keep --sheet depot-4" + columns(true));
    deliver(clerks.getFirst());
    while (editions.isEmpty()) {
      enter(clerks.getFirst());
    }
    for (int steps = 10 + random.nextInt(habit.isRough() ? 60 : 25);
        steps > 0 && worst != Outcome.WRONG;
        steps--) {
      Clerk clerk = clerks.get(random.nextInt(2));
      site.pass(Duration.ofMinutes(1 + random.nextInt(120)));
      switch (habit == Habit.RIVALS
          ? RIVALS_STEPS.get(random.nextInt(RIVALS_STEPS.size()))
          : random.nextInt(habit == Habit.CAREFUL ? 7 : habit.isRough() ? 19 : 10)) {
        case 0, 1, 2 -> deliver(clerk);
        case 3, 4, 5, 16, 17, 18 -> enter(clerk);
        case 6 -> count(KEYS.get(random.nextInt(2)));
        case 7 -> fetch(clerk, ledger);
        case 8 -> {
          fetch(clerk, editions.get(random.nextInt(editions.size())));
          enter(clerk);
        }
        case 9 -> {
          if (habit == Habit.RENAMED) {
            rename(clerk);
          } else {
            pickWrongFile(clerk);
          }
        }
        case 10, 11 -> mend(clerk);
        case 12 -> delete(clerk);
        case 13 -> undo(clerk);
        case 14 -> restore(clerk);
        default -> replaceKey(clerk);
      }
    }
    return worst;
  }

  private void deliver(Clerk clerk) throws IOException {
    Line line = anyLine(truth.size(), site.tick());
    truth.add(line);
    if ((habit == Habit.DRIVERS || habit == Habit.LINES) && random.nextInt(3) == 0) {
      site.unit("u2").deliver(line.key, line.amount, "WB-" + (2001 + line.waybill));
      forms.add(line);
      told.add("form " + line);
    }
    type(
        clerk,
        line.waybill,
        habit.isRough() && random.nextInt(3) == 0 ? anyLine(line.waybill, line.millis) : line);
  }

  private Line anyLine(int waybill, long millis) {
    return new Line(
        waybill,
        KEYS.get(random.nextInt(3) / 2),
        List.of(10, 50, 100).get(random.nextInt(3)),
        millis);
  }

  private void mend(Clerk clerk) {
    clerk.copy.stream()
        .filter(line -> !truth.contains(line))
        .findFirst()
        .ifPresent(line -> type(clerk, line.waybill, truth.get(line.waybill)));
  }

  private void delete(Clerk clerk) {
    if (clerk.copy.size() > 1) {
      int waybill = clerk.copy.get(random.nextInt(clerk.copy.size())).waybill;
      if (waybill > 0) {
        type(clerk, waybill, null);
      }
    }
  }

  private void type(Clerk clerk, int waybill, @Nullable Line line) {
    clerk.edits.put(waybill, line);
    fetch(clerk, clerk.copy);
  }

  /** She makes her unsent edits again in that file. */
  private void fetch(Clerk clerk, List<Line> file) {
    clerk.copy = edited(file, clerk);
  }

  private static List<Line> edited(List<Line> file, Clerk clerk) {
    Map<Integer, @Nullable Line> lines = new LinkedHashMap<>();
    file.forEach(line -> lines.put(line.waybill, line));
    lines.putAll(clerk.edits);
    return lines.values().stream().filter(Objects::nonNull).toList();
  }

  /** She accepts a list only if her file has all that has been entered. Otherwise she gets that. */
  private void enter(Clerk clerk) throws IOException {
    if (habit == Habit.CAREFUL) {
      fetch(clerk, ledger);
    }
    if (clerk.copy.isEmpty()) {
      return;
    }
    List<Line> meant = edited(ledger, clerk);
    boolean isStale = !Set.copyOf(meant).equals(Set.copyOf(clerk.copy));
    boolean givesZone = zone == null || habit == Habit.CAREFUL || random.nextInt(4) > 0;
    boolean hasHub = !habit.isApart() || random.nextInt(habit == Habit.RIVALS ? 2 : 4) == 0;
    String options = SHEET + sheet + columns(givesZone) + (hasHub ? " --hub" : "");
    TableFile file = tableOf(clerk.copy);
    String refusal = attempt(clerk, file, options);
    if (refusal != null && (isStale || !givesZone)) {
      requireListed(refusal, options, meant, clerk);
      fetch(clerk, ledger);
      return;
    }
    if (refusal == null
        && !changed
        && habit.isRough()
        && habit.isApart()
        && !options.contains("--hub")) {
      // She is told that nothing changes, so what the other clerk has done since stands.
      told.add("unchanged");
      fetch(clerk, ledger);
      return;
    }
    if (refusal != null) {
      clerk.unit.agree(
          file,
          options
              + (refusal.contains("has a new key, and") || refusal.contains("copied, and")
                  ? " --hub"
                  : ""));
      told.add("accepted");
      accepted++;
    }
    // What was taken back stays so, unless her file has it.
    ledger = undone ? clerk.copy : meant;
    undone = false;
    editions.add(clerk.copy);
    clerk.edits.clear();
    meant.forEach(line -> everEntered.add(line.waybill));
    judge();
  }

  /** With a hub, the list must show her each delivery that her file would lose. */
  private void requireListed(String refusal, String options, List<Line> meant, Clerk clerk) {
    for (Line line :
        habit == Habit.FORGETFUL && !options.contains("--no-zone") ? meant : List.<Line>of()) {
      if (!clerk.copy.contains(line)) {
        assertThat(refusal).as("%s", told).contains("\"%s\" %d".formatted(line.key, line.amount));
      }
    }
  }

  /** The other depot's file under this sheet's name, or this one under a name of its own. */
  private void pickWrongFile(Clerk clerk) throws IOException {
    if (habit.isApart() || undone) {
      return;
    }
    if (random.nextBoolean()) {
      var _ = attempt(clerk, tableOf(otherDepot()), SHEET + sheet + columns(true) + " --hub");
      judge();
    } else if (!named && clerk.copy.containsAll(ledger)) {
      String misnamed = "add --totals keep --sheet misnamed" + columns(true) + " --hub";
      if (attempt(clerk, tableOf(clerk.copy), misnamed) == null) {
        judge();
        clerk.unit.undo("--sheet misnamed");
      }
    }
  }

  /** Only a unit that has imported the last version knows its id. */
  private void rename(Clerk clerk) throws IOException {
    if (undone || ledger.isEmpty()) {
      return;
    }
    TableFile file = tableOf(ledger);
    String options = columns(true) + " --hub";
    String id = clerk.unit.agree(file, SHEET + sheet + options).id();
    sheet = "ledger-" + told.size();
    clerk.unit.agree(file, SHEET + sheet + options + " --replaces " + id);
    told.add(clerks.indexOf(clerk) + " renames it");
    judge();
  }

  private void undo(Clerk clerk) throws IOException {
    if (!undone) {
      clerk.unit.undo("--hub --sheet " + sheet);
      undone = true;
      told.add("undo");
      judge();
    }
  }

  private void restore(Clerk clerk) throws IOException {
    SiteUnit.Backup earlier = clerk.backup;
    clerk.backup = clerk.unit.backup();
    if (earlier != null) {
      clerk.unit.restore(earlier);
      told.add("restore");
    }
  }

  private void replaceKey(Clerk clerk) throws IOException {
    clerk.unit = site.carry(clerk.unit, clerk.unit.log.size());
    clerk.backup = null;
    told.add("new key");
  }

  /** With no times, goods that are typed in after a count look new, so they are entered first. */
  private void count(String key) throws IOException {
    for (Clerk clerk : clerks) {
      while (zone == null
          && !everEntered.containsAll(clerk.copy.stream().map(Line::waybill).toList())) {
        fetch(clerk, ledger);
        enter(clerk);
      }
    }
    Set<Integer> found = truth.stream().map(Line::waybill).collect(Collectors.toSet());
    countedUnentered |= !everEntered.containsAll(found);
    counts.put(key, new Stocktake(1000L + told.size(), found));
    site.unit("u2").count(key, counts.get(key).amount);
    told.add("count " + key);
    judge();
  }

  private @Nullable String attempt(Clerk clerk, TableFile file, String options) throws IOException {
    told.add(
        "%d: %s %s"
            .formatted(
                clerks.indexOf(clerk),
                Files.readString(file.content()).replace('\n', '~'),
                options));
    imports++;
    try {
      changed = clerk.unit.load(file, options).changed();
      return null;
    } catch (ImportRefusedException e) {
      refusals++;
      told.add("refused");
      return e.reason();
    }
  }

  private String columns(boolean givesZone) {
    return (named ? " --name-by waybill" + (habit == Habit.LINES ? ",line" : "") : "")
        + (zone == null ? "" : " --time t " + (givesZone ? "--zone " + zone : "--no-zone"));
  }

  private static List<Line> otherDepot() {
    return List.of(new Line(900, "depot-4", 100, 0), new Line(901, "depot-4", 50, 0));
  }

  private TableFile tableOf(List<Line> lines) throws IOException {
    StringJoiner text = new StringJoiner("~");
    boolean hasLines = habit == Habit.LINES;
    text.add("waybill,k,v" + (zone == null ? "" : ",t") + (hasLines ? ",line" : ""));
    for (Line line : lines) {
      String time =
          zone == null ? "" : "," + LOCAL.format(Instant.ofEpochMilli(line.millis).atZone(zone));
      String end = time + (hasLines ? ",1" : "");
      text.add("WB-%d,%s,%d%s".formatted(2001 + line.waybill, line.key, line.amount, end));
    }
    return site.table("ledger.csv", text.toString());
  }

  private List<Line> formsBeside(List<Line> entered) {
    return forms.stream()
        .filter(form ->
            entered.stream()
                .noneMatch(line -> line.waybill == form.waybill && line.key.equals(form.key)))
        .toList();
  }

  private void judge() {
    Set<String> doubts = site.doubts();
    Map<String, Long> sums = site.sums();
    List<Line> entered = undone ? List.of() : ledger;
    for (String key : List.of("water", "rice", "depot-4")) {
      Stocktake count = counts.getOrDefault(key, new Stocktake(0, Set.of()));
      long shelf =
          count.amount
              + Stream.of(otherDepot(), entered, formsBeside(entered))
                  .flatMap(List::stream)
                  .filter(line -> line.key.equals(key) && !count.waybills.contains(line.waybill))
                  .mapToLong(Line::amount)
                  .sum();
      boolean isRight = sums.getOrDefault(key, 0L) == shelf;
      Outcome outcome =
          doubts.contains(key)
              ? (isRight ? Outcome.RIGHT_IN_DOUBT : Outcome.WRONG_IN_DOUBT)
              : isRight ? Outcome.RIGHT : Outcome.WRONG;
      if (outcome == Outcome.WRONG && worst != outcome) {
        told.add("%s is %s for %d".formatted(key, sums.get(key), shelf));
      }
      worst = Collections.max(List.of(worst, outcome));
    }
  }
}
