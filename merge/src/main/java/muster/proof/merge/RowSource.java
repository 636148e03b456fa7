package muster.proof.merge;

import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The merged series at one frontier, from which a {@link Query.Select} is answered. */
public interface RowSource {
  /** One series. Its streams are in no order, and carry no blobs. */
  interface Rows {
    /** Those of a {@code set} value. */
    Stream<Candidate> candidates();

    /** The row of a {@code set} value, as the query's page has it. */
    Result.Latest latest();

    /** It has no parts if it is absent. */
    Result.Sum sum();

    /** The highest time of the counted records of a sum, or the lowest of all if it has none. */
    long newestMillis();

    /** Those of its key. */
    Answer doubts(Query.Doubts query);

    /**
     * Every record for a history, and otherwise the counted ones. Any that fails the filter by its
     * time may be left out of a history.
     */
    Stream<Report> records();

    /** Adds to the page the first of {@link #records} that it wants and that pass a test. */
    void list(Predicate<Report> test, PageBuilder page);
  }

  /**
   * Opens the series of the query's keys in order, from its page's place, until the visitor says
   * false.
   */
  void visit(Query.Select query, BiPredicate<Series, Rows> visitor);

  /** Opens those that are to be counted, in any order. */
  void visitAll(Query.Select query, BiConsumer<Series, Rows> visitor);

  /** Opens one series, which may be empty, of the query's keys or of a look-alike. */
  boolean test(Query.Select query, Series series, Predicate<Rows> test);
}
