package muster.client.sheet;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Result;

/**
 * Clerks keep a list of roads, and their units also report roads by themselves. After each step a
 * road must read as it was last recorded, or be contested or in doubt. Nothing is excused.
 */
final class RoadsStory {
  private static final List<String> STATES = List.of("open", "closed", "slow");
  private static final int ROADS = 4;
  private static final ZoneId ZONE = ZoneId.of("Asia/Kathmandu");

  enum Habit {
    /** One clerk edits the latest file, with each row's time, and her unit reports nothing else. */
    CLEAN,
    /** She also opens old copies, adds a column, and has her unit report roads. */
    ALONE,
    /** Two clerks do so, and give --hub. */
    TOGETHER,
    /** They mostly give none, and their outboxes drop what is saved. */
    APART,
    /** Two clerks with --hub also save drafts, and import one after the file that followed it. */
    DRAFTS,
    /** Their times are local, and they give the wrong --zone for some old copies. */
    MISREAD,
    /** Clerks with --hub give a list with no times new names, and a third opens old copies. */
    RENAMED,
    /** One clerk's whole rows have line numbers, which move when she adds a title. */
    NUMBERED
  }

  private enum Times {
    NONE,
    OF_DAY,
    /** A time of day, which a clerk may forget to change with the state. */
    FORGOTTEN,
    DATES
  }

  /** What a row says, with the time in its cell, and when the road was really seen so. */
  private record Sight(String state, long cellMillis, long seenMillis) {}

  private record Edition(List<Sight> rows, boolean hasRemarks) {}

  private record Draft(Edition file, long savedMillis) {}

  final List<String> told = new ArrayList<>();
  int imports;
  int refusals;

  private final ImportSite site;
  private final Random random;
  private final Habit habit;
  private final Times times;
  private final String options;
  private final boolean isAlone;
  private final boolean hasWorkbooks;
  private final List<Draft> drafts = new ArrayList<>();
  private final Map<SiteUnit, List<Edition>> imported = new HashMap<>();
  private final List<Edition> editions = new ArrayList<>();
  private final Map<Integer, Sight> truth = new HashMap<>();
  private final boolean isNamed;
  private String sheet = "roads";
  private int firstNumber = 1;

  RoadsStory(ImportSite site, long seed, Habit habit) {
    this.site = site;
    this.random = new Random(seed * 0x9e3779b97f4a7c15L);
    this.habit = habit;
    times =
        switch (habit) {
          case CLEAN -> Times.OF_DAY;
          case RENAMED -> Times.NONE;
          default -> Times.values()[random.nextInt(6) % 4];
        };
    // Without a name, nothing but times or a hub shows that two files are one list.
    isNamed =
        times == Times.FORGOTTEN
            || habit == Habit.RENAMED
            || habit == Habit.APART
            || habit == Habit.DRAFTS
            || random.nextInt(3) > 0;
    isAlone =
        habit == Habit.CLEAN
            || habit == Habit.ALONE
            || habit == Habit.NUMBERED
            || (habit == Habit.MISREAD && !isNamed);
    hasWorkbooks = habit == Habit.DRAFTS && random.nextBoolean();
    options =
        "set"
            + (times == Times.NONE ? "" : " --time t")
            + (random.nextInt(3) == 0 || habit == Habit.NUMBERED ? " --whole-row" : "")
            + (random.nextInt(3) == 0 ? " --older skip" : "");
  }

  /** Returns whether every road was right, contested or in doubt throughout. */
  boolean play() throws IOException {
    List<Sight> first = new ArrayList<>();
    for (int road = 0; road < ROADS; road++) {
      long millis = site.tick();
      first.add(new Sight(STATES.get(random.nextInt(3)), millis, millis));
    }
    enter(site.unit("u0"), new Edition(first, false));
    for (int steps = 5 + random.nextInt(20); steps > 0; steps--) {
      site.pass(Duration.ofMinutes(5 + random.nextInt(600)));
      SiteUnit unit = site.unit(isAlone ? "u0" : "u" + random.nextInt(2));
      // With no hub, a row that her unit has never had is the same as an edit.
      List<Edition> copies =
          habit == Habit.APART
              ? imported.getOrDefault(unit, List.of(editions.getLast()))
              : editions;
      Edition any = copies.get(random.nextInt(copies.size()));
      switch (habit == Habit.CLEAN ? 0 : random.nextInt(habit == Habit.APART ? 21 : 20) / 2) {
        case 0, 1, 2 -> editLatest(unit);
        case 3, 4 -> {
          if (habit == Habit.MISREAD && times != Times.NONE) {
            String zone = random.nextBoolean() ? "UTC" : "America/Lima";
            enter(unit, new Draft(any, 0), ZoneId.of(zone));
          } else if (drafts.isEmpty()) {
            enter(unit, edited(any));
          } else {
            enter(unit, drafts.get(random.nextInt(drafts.size())), ZONE);
          }
        }
        case 5 -> enter(unit, any);
        case 6 -> {
          if (habit == Habit.RENAMED) {
            rename(unit);
          } else if (habit == Habit.NUMBERED) {
            firstNumber++;
            enter(unit, editions.getLast());
          } else {
            enter(unit, new Edition(editions.getLast().rows, true));
          }
        }
        case 7, 8, 9 -> {
          if (habit == Habit.RENAMED) {
            rename(unit);
            enter(site.unit("u2"), any);
          } else {
            report(unit, random.nextInt(ROADS));
          }
        }
        default -> {
          unit.trim();
          told.add(unit.id + " trims");
        }
      }
      if (!isRight()) {
        return false;
      }
    }
    return true;
  }

  /** Only a unit that has imported the last version knows its id. */
  private void rename(SiteUnit unit) throws IOException {
    TableFile file = site.table("roads.csv", textOf(editions.getLast()));
    String name = "roads-" + told.size();
    try {
      String id = unit.load(file, options + " --hub --sheet " + sheet).id();
      unit.load(file, options + " --hub --replaces " + id + " --sheet " + name);
      sheet = name;
      told.add(unit.id + " renames it");
    } catch (ImportRefusedException _) {
      told.add(unit.id + " leaves its name");
    }
  }

  private void editLatest(SiteUnit unit) throws IOException {
    Edition base = editions.getLast();
    Edition file = edited(base);
    List<Draft> saved = new ArrayList<>();
    while (habit == Habit.DRAFTS && random.nextInt(3) > 0) {
      saved.add(new Draft(file, site.tick()));
      site.pass(Duration.ofMinutes(5 + random.nextInt(100)));
      Edition draft = file;
      do {
        file = edited(draft);
      } while (hidesAChangeOf(base, file));
    }
    enter(unit, file);
    if (editions.getLast().equals(file)) {
      drafts.addAll(saved);
    }
  }

  /** No import can learn of a road that has changed, and changed back, between two versions. */
  private static boolean hidesAChangeOf(Edition base, Edition file) {
    return IntStream.range(0, ROADS)
        .filter(road -> !file.rows.get(road).equals(base.rows.get(road)))
        .anyMatch(road -> file.rows.get(road).state.equals(base.rows.get(road).state));
  }

  private void report(SiteUnit unit, int road) throws IOException {
    String state = STATES.get(random.nextInt(3));
    unit.report("R" + road, state);
    long millis = site.tick();
    truth.put(road, new Sight(state, millis, millis));
    told.add("%d reports R%d %s".formatted(unit.id, road, state));
  }

  /** A road has just changed, and the clerk types that into the file that she has open. */
  private Edition edited(Edition file) {
    int road = random.nextInt(ROADS);
    Sight old = file.rows.get(road);
    String state = STATES.get((STATES.indexOf(old.state) + 1 + random.nextInt(2)) % 3);
    long millis = site.tick();
    List<Sight> rows = new ArrayList<>(file.rows);
    boolean forgets = times == Times.FORGOTTEN && random.nextBoolean();
    rows.set(road, new Sight(state, forgets ? old.cellMillis : millis, millis));
    return new Edition(rows, file.hasRemarks);
  }

  private void enter(SiteUnit unit, Edition file) throws IOException {
    enter(unit, new Draft(file, 0), ZONE);
  }

  /** A copy of a workbook has a new date. That of a CSV file would be the same as a correction. */
  private TableFile tableOf(Draft draft) throws IOException {
    String name = random.nextInt(8) == 0 ? "copy" : "roads";
    TableFile table = site.table(name + (hasWorkbooks ? ".xlsx" : ".csv"), textOf(draft.file));
    long savedMillis = draft.savedMillis == 0 ? table.savedMillis() : draft.savedMillis;
    if (!hasWorkbooks) {
      return new TableFile(table.content(), table.path(), savedMillis);
    }
    WorkbookWriter book = new WorkbookWriter();
    book.saved = Instant.ofEpochMilli(savedMillis).toString();
    return book.write(table, textOf(draft.file));
  }

  /** She accepts a list only if it leaves out just those of her rows that are not true now. */
  private void enter(SiteUnit unit, Draft draft, ZoneId zone) throws IOException {
    Edition file = draft.file;
    boolean hasHub = (!isAlone && habit != Habit.APART) || random.nextInt(4) == 0;
    String given =
        options
            + (isNamed ? " --sheet " + sheet : "")
            + (hasHub ? " --hub" : "")
            + (hasLocalTimes() ? " --zone " + zone : "");
    TableFile table = tableOf(draft);
    told.add("%d: %s %s %s".formatted(unit.id, table.path(), textOf(file), given));
    long cameMillis = draft.savedMillis == 0 ? table.savedMillis() : site.tick();
    imports++;
    try {
      if (!unit.load(table, given).changed()) {
        return;
      }
    } catch (ImportRefusedException e) {
      refusals++;
      boolean accepts =
          e.acceptCode() != null && zone.equals(ZONE) && isRightOnceAccepted(file, e.reason());
      told.add(accepts ? "accepted" : "refused");
      if (!accepts) {
        return;
      }
      unit.load(table, given + " --accept " + e.acceptCode());
      for (int road = 0; road < ROADS; road++) {
        if (e.reason().contains("Line " + (road + 2)) && !leavesOut(e.reason(), road)) {
          truth.put(road, new Sight(file.rows.get(road).state, 0, cameMillis));
        }
      }
    } finally {
      Files.delete(table.content());
    }
    if (draft.savedMillis == 0) {
      editions.add(file);
    }
    imported.computeIfAbsent(unit, _ -> new ArrayList<>()).add(file);
    for (int road = 0; road < ROADS; road++) {
      truth.merge(road, file.rows.get(road), (old, row) -> later(old, row));
    }
  }

  private static Sight later(Sight one, Sight other) {
    return one.seenMillis >= other.seenMillis ? one : other;
  }

  private boolean isRightOnceAccepted(Edition file, String list) {
    return truth.entrySet().stream()
        .allMatch(road -> {
          Sight row = file.rows.get(road.getKey());
          String state = later(road.getValue(), row).state;
          return leavesOut(list, road.getKey()) != state.equals(row.state);
        });
  }

  private static boolean leavesOut(String list, int road) {
    return list.contains("leaves out line " + (road + 2));
  }

  private boolean hasLocalTimes() {
    return habit == Habit.MISREAD && times != Times.NONE;
  }

  private String textOf(Edition file) {
    StringJoiner text = new StringJoiner("~");
    boolean isNumbered = habit == Habit.NUMBERED;
    String others = (file.hasRemarks ? ",remark" : "") + (isNumbered ? ",no" : "");
    text.add("k,v" + (times == Times.NONE ? "" : ",t") + others);
    for (int road = 0; road < ROADS; road++) {
      Sight row = file.rows.get(road);
      Instant at = Instant.ofEpochMilli(row.cellMillis);
      String time = (hasLocalTimes() ? LocalDateTime.ofInstant(at, ZONE) : at).toString();
      String cell = times == Times.DATES ? time.substring(0, 10) : time;
      String end = (file.hasRemarks ? "," : "") + (isNumbered ? "," + (firstNumber + road) : "");
      text.add("R" + road + "," + row.state + (times == Times.NONE ? "" : "," + cell) + end);
    }
    return text.toString();
  }

  /** At one unit, a row must also be no fresher than the sight, but for the saving of its file. */
  private boolean isRight() {
    Set<String> doubts = site.doubts();
    for (Result result : site.answer(new Query.Values(Keys.all(ImportSite.KIND), Page.FIRST))) {
      Result.Latest latest = (Result.Latest) result;
      String key = latest.series().key();
      Sight seen = truth.getOrDefault(Integer.valueOf(key.substring(1)), new Sight("?", 0, 0));
      boolean isUnsure = latest.contested() || doubts.contains(key);
      boolean isTooFresh = isAlone && latest.winner().timeMillis() > seen.seenMillis + 60_000;
      if (isUnsure
          ? habit == Habit.CLEAN
          : isTooFresh || !latest.winner().content().valueText().contains(seen.state)) {
        told.add("%s should be %s, and no fresher: %s".formatted(key, seen, site.values()));
        return false;
      }
    }
    return true;
  }
}
