package muster.hub.index.table;

import static muster.hub.index.table.KindTable.NO_ROW;

import java.util.Arrays;
import java.util.stream.IntStream;
import muster.hub.index.column.ColumnSpace;
import muster.hub.index.column.IntColumn;
import org.jspecify.annotations.Nullable;

/**
 * Finds the two sides of each {@code set} value in a table, and remembers them. A question at a
 * later frontier then looks only at the rows that a value has gained. One thread at a time.
 *
 * <p>Questions are numbered. From {@link #firstQuestion} on, each has all the plain rows of the one
 * before, so what was found among plain rows alone holds for every later question.
 */
public final class KnownSides {
  /** A key with fewer candidates is as quickly read from the index. */
  public static final int FEW_CANDIDATES = 2;

  /** About what the columns have of a row that is looked at. */
  private static final int ROW_BYTES = 32;

  /**
   * The rows of the highest candidate, and of the highest that differs from it, if any.
   *
   * @param few whether there are so few candidates that the index gives them as quickly
   */
  public record Sides(int winner, int rival, boolean few) {}

  private final KindTable table;
  private final ColumnSpace space;

  // By series.
  private final IntColumn questions;
  private final IntColumn lastRows;
  private final IntColumn winners;
  private final IntColumn rivals;

  private int firstQuestion = 1;
  private int lastQuestion;
  private long[] lastEnds = {};
  private long lastRecords;

  KnownSides(KindTable table, ColumnSpace space) {
    this.table = table;
    this.space = space;
    questions = new IntColumn(space);
    lastRows = new IntColumn(space);
    winners = new IntColumn(space);
    rivals = new IntColumn(space);
  }

  /** For one question, whose frontier has so many records. */
  Finder at(RowCandidates states, long records) {
    long[] ends = states.plainEnds();
    boolean follows =
        ends.length >= lastEnds.length
            && IntStream.range(0, lastEnds.length).allMatch(i -> ends[i] >= lastEnds[i]);
    if (!follows && records < lastRecords) {
      return new Finder(states, ends, 0);
    }
    lastEnds = ends;
    lastRecords = records;
    lastQuestion++;
    firstQuestion = follows ? firstQuestion : lastQuestion;
    return new Finder(states, ends, lastQuestion);
  }

  /** The sides at one frontier. */
  public final class Finder {
    private final RowCandidates states;
    private final long[] plainEnds;

    /** 0 at an older frontier, which neither uses nor spoils what is known. */
    private final int question;

    private Finder(RowCandidates states, long[] plainEnds, int question) {
      this.states = states;
      this.plainEnds = plainEnds;
      this.question = question;
    }

    /** Null if only the index can tell. */
    public @Nullable Sides of(int series) {
      int foundBy = questions.get(series);
      if (foundBy >= firstQuestion && foundBy <= question && !table.isSeriesFlagged(series)) {
        Sides sides = updated(series);
        if (sides != null) {
          return remembered(series, lastRows.get(series), sides);
        }
      }
      int[] rows = states.candidates(series);
      if (rows == null || rows.length == 0) {
        return null;
      }
      space.touched((long) ROW_BYTES * rows.length);
      boolean few = rows.length <= FEW_CANDIDATES;
      return few ? among(rows, true) : remembered(series, NO_ROW, among(rows, false));
    }

    /** Null if a candidate that was on neither side may now be on one. */
    private @Nullable Sides updated(int series) {
      int winner = winners.get(series);
      int rival = rivals.get(series);
      int[] gained = states.candidatesAfter(lastRows.get(series), series);
      if (gained == null || gained.length == 0) {
        return gained == null ? null : new Sides(winner, rival, false);
      }
      IntStream left =
          IntStream.of(winner, rival)
              .filter(row ->
                  row != NO_ROW
                      && Arrays.stream(gained)
                          .noneMatch(later ->
                              table.address(later).segment() == table.address(row).segment()));
      Sides now = among(IntStream.concat(left, Arrays.stream(gained)).toArray(), false);
      // The others are below the old winner, and those that differ from it are below the old rival.
      int bound = table.digest(now.winner) == table.digest(winner) ? rival : winner;
      return reaches(now.winner, winner) && reaches(now.rival, bound) ? now : null;
    }

    private boolean reaches(int row, int bound) {
      return bound == NO_ROW || states.higher(row, bound) == row;
    }

    private Sides among(int[] rows, boolean few) {
      int winner = Arrays.stream(rows).reduce(NO_ROW, states::higher);
      long said = table.digest(winner);
      return new Sides(
          winner,
          Arrays.stream(rows)
              .filter(row -> table.digest(row) != said)
              .reduce(NO_ROW, states::higher),
          few);
    }

    /** The rows up to {@code plainUpTo} are known to be plain. */
    private Sides remembered(int series, int plainUpTo, Sides sides) {
      int last = states.last(series);
      for (int row = last; row > plainUpTo; row = table.previous(row)) {
        if (question < firstQuestion || table.position(row) >= plainEnds[table.originNumber(row)]) {
          return sides;
        }
      }
      if (last > plainUpTo) {
        questions.set(series, question);
        lastRows.set(series, last);
        winners.set(series, sides.winner);
        rivals.set(series, sides.rival);
      }
      return sides;
    }
  }
}
