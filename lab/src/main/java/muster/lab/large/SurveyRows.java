package muster.lab.large;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.lab.scenario.Skew;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;

/** Casualties and road reports over 90 days, which also go into an SQLite database as JSON rows. */
final class SurveyRows implements AutoCloseable {
  private static final int ROADS = 16_000;
  private static final long SPAN_MILLIS = Duration.ofDays(90).toMillis();
  private static final Skew DISTRICTS = new Skew(75, 0.7);

  private final Path database;
  private final Path lines;
  private final Writer out;
  private final long seed;
  private final long endMillis;

  SurveyRows(Path folder, long seed, long endMillis) throws IOException {
    this.seed = seed;
    this.endMillis = endMillis;
    database = folder.resolve("rows.db");
    lines = folder.resolve("rows.txt");
    out = Files.newBufferedWriter(lines);
  }

  /** Dated within one of so many equal parts of the 90 days. */
  Writers.Author casualties(Op op, int part, int parts) {
    return (unit, position) -> {
      SplittableRandom dice = dice(unit, position);
      ObjectNode value =
          placed(dice)
              .put("age", dice.nextInt(90))
              .put("district", "District " + DISTRICTS.itemAt(dice.nextDouble()))
              .put("name", "Person " + Long.toString(dice.nextLong(1L << 50), 36))
              .put("phone", "+977-" + dice.nextInt(10_000_000))
              .put("grant", BigDecimal.valueOf(dice.nextInt(5_000_000), 2));
      if (dice.nextInt(100) > 0) {
        value.put("severity", List.of("minor", "serious", "critical", "dead").get(dice.nextInt(4)));
      }
      return kept(
          "casualty",
          Long.toHexString(dice.nextLong()),
          op,
          unit,
          position,
          time(dice, part, parts),
          value);
    };
  }

  /**
   * A unit reports on the roads near it, so about three units report on each. Their clocks are
   * right.
   */
  Writers.Author roads(int part, int parts) {
    return (unit, position) -> {
      SplittableRandom dice = dice(unit, position);
      int road = (unit * ROADS + dice.nextInt(3 * ROADS)) / Writers.UNITS % ROADS;
      ObjectNode value =
          placed(dice(-1, road)).put("state", dice.nextInt(12) == 0 ? "closed" : "open");
      long millis = endMillis - SPAN_MILLIS + part * (SPAN_MILLIS / parts) + position;
      return kept("road", "R" + road, Op.SET, unit, position, millis, value);
    };
  }

  /** Makes the tables {@code casualty} and {@code road}. The second has each unit's last report. */
  void load() throws IOException, InterruptedException {
    out.flush();
    Files.deleteIfExists(database);
    sql(
        "create temp table written(kind, key, unit int, position int, time int, v)",
        ".import '" + lines + "' written",
        "create table casualty as select key, time, v from written where kind = 'casualty'",
        "create table road as select key, max(position), v from written where kind = 'road' group by key, unit");
  }

  /** The time from which there are so many casualties, or all of them. */
  long timeOfLatest(int rows) throws IOException, InterruptedException {
    return Long.parseLong(
        sql("select ifnull(min(time), 0) from (select time from casualty order by time desc limit "
                + rows
                + ")")
            .getFirst());
  }

  /** The rows that it prints, with bars between their columns. */
  List<String> sql(String... commands) throws IOException, InterruptedException {
    Process sqlite =
        new ProcessBuilder(
                Stream.concat(Stream.of("sqlite3", database.toString()), Stream.of(commands))
                    .toList())
            .redirectErrorStream(true)
            .start();
    List<String> printed = sqlite.inputReader().lines().toList();
    if (sqlite.waitFor() != 0) {
      throw new IOException("sqlite3 failed: " + printed);
    }
    return printed;
  }

  @Override
  public void close() throws IOException {
    out.close();
  }

  private FieldRecord kept(
      String kind, String key, Op op, int unit, long position, long millis, JsonNode value) {
    String text = value.toString();
    try {
      out.write(kind + "|" + key + "|" + unit + "|" + position + "|" + millis + "|" + text + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return FieldRecord.of(kind, key, op, millis, "", List.of(), text.getBytes(UTF_8), new byte[0]);
  }

  private long time(SplittableRandom dice, int part, int parts) {
    return endMillis
        - (parts - 1 - part) * (SPAN_MILLIS / parts)
        - dice.nextLong(SPAN_MILLIS / parts);
  }

  private SplittableRandom dice(int unit, long number) {
    return new SplittableRandom(new SplittableRandom(seed).nextLong() ^ (long) unit << 40 ^ number);
  }

  private static ObjectNode placed(SplittableRandom dice) {
    return ApiJson.MAPPER
        .createObjectNode()
        .put("lat", BigDecimal.valueOf(dice.nextInt(2_640_000, 3_040_000), 5))
        .put("lon", BigDecimal.valueOf(dice.nextInt(8_000_000, 8_820_000), 5));
  }
}
