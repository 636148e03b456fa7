package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The real importer and merge against a true shelf, for a ledger with no names or times. {@code
 * -Dledger.seeds=N} runs more, for journal/rows-with-no-name.md.
 */
class LedgerModelTest {
  private static final int SEEDS = Integer.getInteger("ledger.seeds", 60);

  enum Habit {
    /** Rows are added at the end, and no unit asks a hub. */
    APPENDED,
    /** Rows are inserted anywhere. */
    INSERTED,
    /** Rows are added at the end, some with a wrong amount or key that is mended later. */
    MENDED
  }

  enum Outcome {
    RIGHT,
    RIGHT_IN_DOUBT,
    WRONG_IN_DOUBT,
    /**
     * Mends gave the very file that inserting or sorting rows gives. Or three at once gave that of
     * an edit which leaves the counted rows alone.
     */
    EXCUSED,
    WRONG
  }

  @TempDir private Path temp;

  @ParameterizedTest
  @EnumSource
  void cleanWorkIsInNoDoubtAndAWrongSumIs(Habit habit) throws IOException {
    Map<Outcome, Integer> outcomes = new EnumMap<>(Outcome.class);
    List<String> wrong = new ArrayList<>();
    for (int seed = 0; seed < SEEDS; seed++) {
      Story story = new Story(new ImportSite(temp), seed, habit);
      Outcome outcome = story.play();
      outcomes.merge(outcome, 1, Integer::sum);
      if (habit == Habit.MENDED ? outcome == Outcome.WRONG : outcome != Outcome.RIGHT) {
        wrong.add("seed " + seed + ": " + story.told);
      }
    }
    if (System.getProperty("ledger.seeds") != null) {
      System.out.println(habit + " " + outcomes);
    }
    assertThat(wrong).isEmpty();
    assertThat(outcomes).containsKey(Outcome.RIGHT);
  }

  private static final class Story {
    final List<String> told = new ArrayList<>();
    private final ImportSite site;
    private final Random random;
    private final Habit habit;
    private final List<String> truth = new ArrayList<>(List.of("w,70"));
    private final List<String> file = new ArrayList<>(truth);
    private List<String> imported = List.of();
    private List<String> counted = List.of();
    private long shelf = 70;
    private boolean excused;

    Story(ImportSite site, long seed, Habit habit) {
      this.site = site;
      this.random = new Random(seed * 0x9e3779b97f4a7c15L);
      this.habit = habit;
    }

    Outcome play() throws IOException {
      for (int steps = 5 + random.nextInt(25); steps > 0; steps--) {
        switch (random.nextInt(8)) {
          case 0, 1 -> load();
          case 2 -> count();
          case 3 -> mend(random.nextInt(file.size()));
          default -> deliver();
        }
      }
      for (int row = 0; row < file.size(); row++) {
        mend(row);
      }
      load();
      boolean inDoubt = !site.doubts().isEmpty();
      if (site.values().endsWith("w=" + shelf)) {
        return inDoubt ? Outcome.RIGHT_IN_DOUBT : Outcome.RIGHT;
      }
      return inDoubt ? Outcome.WRONG_IN_DOUBT : excused ? Outcome.EXCUSED : Outcome.WRONG;
    }

    private void deliver() {
      String row = anyRow();
      int place = habit == Habit.INSERTED ? random.nextInt(file.size() + 1) : file.size();
      shelf += row.startsWith("w") ? Integer.parseInt(row.substring(2)) : 0;
      truth.add(place, row);
      file.add(place, habit == Habit.MENDED && random.nextInt(4) == 0 ? mistyped(row) : row);
    }

    /**
     * A row with both cells changed is, to the byte, a new one in place of one that was removed.
     */
    private String mistyped(String row) {
      String other = anyRow();
      return random.nextBoolean()
          ? other.charAt(0) + row.substring(1)
          : row.charAt(0) + other.substring(1);
    }

    private String anyRow() {
      return (random.nextInt(3) == 0 ? "r," : "w,") + List.of(10, 50, 100).get(random.nextInt(3));
    }

    private void mend(int row) {
      file.set(row, truth.get(row));
    }

    private void count() throws IOException {
      load();
      shelf -= 7;
      site.unit("u0").count("w", shelf);
      counted = file.stream().filter(row -> row.startsWith("w")).toList();
      told.add("count");
    }

    private void load() throws IOException {
      TableFile table = site.sheet(String.join("~", file));
      String options = "add --totals keep --sheet s";
      if (habit == Habit.APPENDED) {
        site.unit("u0").load(table, options);
        site.unit("u1").load(table, options);
      } else if (!file.equals(imported)) {
        site.unit("u" + random.nextInt(2)).load(table, options + " --hub --new-version");
      }
      Files.delete(table.content());
      excused |= looksInnocent();
      if (!file.equals(imported)) {
        told.add(String.join("~", file));
      }
      imported = List.copyOf(file);
    }

    private boolean looksInnocent() {
      long mended =
          IntStream.range(0, imported.size())
              .filter(row -> !imported.get(row).equals(file.get(row)))
              .count();
      return (mended > 0 && (hasInOrder(imported) || looksSorted()))
          || (mended > 2 && hasInOrder(counted));
    }

    private boolean looksSorted() {
      return sorted(imported).equals(sorted(file.subList(0, imported.size())))
          && file.stream().skip(imported.size()).noneMatch(row -> row.startsWith("w"));
    }

    private boolean hasInOrder(List<String> rows) {
      int found = 0;
      for (String row : file) {
        found += found < rows.size() && row.equals(rows.get(found)) ? 1 : 0;
      }
      return found == rows.size();
    }

    private static List<String> sorted(List<String> rows) {
      return rows.stream().sorted().toList();
    }
  }
}
