package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.io.TempDir;

/** Sheets are made from known rows, so the right records are known too. */
class RandomSheetsTest {
  private static final int SHEETS = 100;

  private static final List<String> SENTENCES =
      List.of(
          "Dead: 1,200",
          "Gorkha, Gandaki, Nepal",
          "wards 1,2,3",
          "27.7,-85.3",
          "5\" pipe",
          "1,200 kg of rice, oil",
          "wet; torn");

  private static final List<String> SIZES = List.of("100 kg", " ", "", "120", "rice");
  private static final List<String> ITEMS = List.of("rice", "oil", "salt", "tents");

  @TempDir private Path temp;

  @RepeatedTest(3)
  void notesOfSeveralLinesAreRead(RepetitionInfo run) throws IOException {
    Random random = new Random(run.getCurrentRepetition());
    for (int sheet = 0; sheet < SHEETS; sheet++) {
      Grid grid = new Grid(random);
      for (int row = 0; row < 4; row++) {
        grid.add(
            "K" + row, 100 + row, () -> pick(SENTENCES, random) + "\n" + pick(SENTENCES, random));
      }
      StringWriter text = new StringWriter();
      try (CsvWriter writer = CsvWriter.builder().build(text)) {
        grid.rows.forEach(writer::writeRecord);
      }
      String result = read(text.toString(), "add");
      assertThat(result.contains("--multiline") ? read(text.toString(), "add --multiline") : result)
          .as(text.toString())
          .isEqualTo(grid.records.toString());
    }
  }

  @RepeatedTest(3)
  void anUnclosedQuoteAndAnInchMarkNeverSwallowARow(RepetitionInfo run) throws IOException {
    Random random = new Random(run.getCurrentRepetition());
    for (int sheet = 0; sheet < SHEETS; sheet++) {
      Grid grid = new Grid(random);
      for (int row = 0; row < 5; row++) {
        grid.add(pick(List.of("K", "Ward "), random) + row, 100, () -> pick(SIZES, random));
      }
      grid.rows.get(1 + random.nextInt(2)).set(grid.anyNote(), "\"wet");
      grid.rows.get(3 + random.nextInt(3)).set(grid.anyNote(), "pipe 2\"");
      String delimiter = pick(List.of(",", ", ", ";", "\t"), random);
      StringJoiner text = new StringJoiner("\n");
      grid.rows.forEach(row -> text.add(String.join(delimiter, row)));
      assertThat(read(text.toString(), "add")).as(text.toString()).startsWith("refused");
    }
  }

  @RepeatedTest(3)
  void dittoMarksNeverSwallowARow(RepetitionInfo run) throws IOException {
    Random random = new Random(run.getCurrentRepetition());
    for (int sheet = 0; sheet < SHEETS; sheet++) {
      Grid grid = new Grid(random);
      for (int row = 0; row < 5; row++) {
        grid.add(pick(List.of("K", "", "Ward "), random) + row, 100, () -> pick(SIZES, random));
      }
      grid.rows.get(1 + random.nextInt(2)).set(grid.anyNote(), "\"");
      grid.rows.get(3 + random.nextInt(3)).set(grid.anyNote(), pick(List.of("\"", "2\""), random));
      String delimiter = pick(List.of(",", ", ", ";", "\t"), random);
      StringJoiner text = new StringJoiner("\n");
      grid.rows.forEach(row -> text.add(String.join(delimiter, row)));
      assertThat(read(text.toString(), "add")).as(text.toString()).startsWith("refused");
    }
  }

  @RepeatedTest(3)
  void trueTotalsNeverCount(RepetitionInfo run) throws IOException {
    Random random = new Random(run.getCurrentRepetition());
    for (int sheet = 0; sheet < SHEETS; sheet++) {
      StringBuilder text = new StringBuilder("k,i,n\n");
      StringBuilder foot = new StringBuilder();
      StringBuilder totals = random.nextBoolean() ? foot : text;
      StringJoiner records = new StringJoiner(" ");
      int all = 0;
      for (int group = random.nextInt(4); group >= 0; group--) {
        int before = all;
        for (String item : ITEMS.subList(0, 1 + random.nextInt(3))) {
          int amount = 1 + random.nextInt(5);
          all += amount;
          text.append("K%d,%s,%d\n".formatted(group, item, amount));
          records.add("K" + group + "=" + amount);
        }
        totals.append("K%d,Total,%d\n".formatted(group, all - before));
      }
      text.append(foot).append(pick(List.of("", "All,Total," + all, "Total,," + all), random));
      assertThat(read(text.toString(), "add")).as(text.toString()).startsWith("refused");
      assertThat(read(text.toString(), "add --totals skip"))
          .as(text.toString())
          .isEqualTo(records.toString());
    }
  }

  @RepeatedTest(3)
  void rowsOfTotalDamageAreNeverLeftOut(RepetitionInfo run) throws IOException {
    Random random = new Random(run.getCurrentRepetition());
    int refused = 0;
    for (int sheet = 0; sheet < SHEETS; sheet++) {
      StringBuilder text = new StringBuilder("k,damage,n\n");
      StringJoiner records = new StringJoiner(" ");
      int all = 0;
      for (int row = 0; row < 12; row++) {
        int amount = 1 + random.nextInt(5);
        all += amount;
        String damage = random.nextInt(3) == 0 ? "total" : "partial";
        text.append("K%d,%s,%d\n".formatted(row / 3, damage, amount));
        records.add("K" + row / 3 + "=" + amount);
      }
      String result = read(text.append("Total,,").append(all).toString(), "add --totals skip");
      if (result.contains("--totals-at")) {
        refused++;
        result = read(text.toString(), "add --totals-at 14");
      }
      assertThat(result).as(text.toString()).isEqualTo(records.toString());
    }
    assertThat(refused).isLessThan(SHEETS / 10);
  }

  /** A key, an amount and some notes, in any order of columns. */
  private static final class Grid {
    private final List<String> headings;
    private final List<List<String>> rows = new ArrayList<>();
    private final StringJoiner records = new StringJoiner(" ");
    private final Random random;

    Grid(Random random) {
      this.random = random;
      headings =
          new ArrayList<>(List.of("k", "n", "a", "b", "c").subList(0, 3 + random.nextInt(3)));
      Collections.shuffle(headings, random);
      rows.add(headings);
    }

    void add(String key, int amount, Supplier<String> notes) {
      List<String> row = new ArrayList<>(Stream.generate(notes).limit(headings.size()).toList());
      row.set(headings.indexOf("k"), key);
      row.set(headings.indexOf("n"), String.valueOf(amount));
      rows.add(row);
      records.add(key + "=" + amount);
    }

    int anyNote() {
      return headings.indexOf(pick(List.of("a", "b", "c").subList(0, headings.size() - 2), random));
    }
  }

  private static String pick(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String read(String text, String options) throws IOException {
    return CheckedRowsTest.csv(temp, text, options);
  }
}
