package muster.proof.merge;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Function;

/** Makes the row of a {@code set} value, and loads no more contents than the page will carry. */
public final class SetRow {
  private SetRow() {}

  /**
   * The row as a query wants it.
   *
   * @param mentions every candidate, in id order
   */
  public static Result.Latest answering(
      Query query, Series series, List<Mention> mentions, Function<Mention, Content> contentOf) {
    return query instanceof Query.Contested
        ? conflict(series, mentions, contentOf)
        : of(series, mentions, contentOf, query.page());
  }

  /** The same, from the candidates' records. */
  public static Result.Latest answering(Query query, Series series, List<PlacedRecord> candidates) {
    List<Mention> mentions = candidates.stream().map(PlacedRecord::mention).toList();
    return answering(
        query,
        series,
        mentions,
        one -> Content.of(candidates.get(mentions.indexOf(one)).record(), query.page().blobs()));
  }

  /** The winner and, if any candidate differs from it, the highest-ranked that does. */
  private static Result.Latest conflict(
      Series series, List<Mention> mentions, Function<Mention, Content> contentOf) {
    List<Candidate> sides = new ArrayList<>(2);
    PriorityQueue<Mention> ranked = new PriorityQueue<>(Mention.RANK.reversed());
    ranked.addAll(mentions);
    while (sides.size() < 2 && !ranked.isEmpty()) {
      Mention next = ranked.remove();
      Content content = contentOf.apply(next);
      if (sides.isEmpty() || !content.agreesWith(sides.getFirst().content())) {
        sides.add(new Candidate(next.id(), next.timeMillis(), content));
      }
    }
    sides.sort(Comparator.comparing(Candidate::id));
    return new Result.Latest(series, sides);
  }

  /**
   * The whole row, or else an abridged one, which has the content of the winner and of the first
   * candidate that differs from it.
   */
  static Result.Latest of(
      Series series, List<Mention> mentions, Function<Mention, Content> contentOf, Page page) {
    List<Candidate> whole = new ArrayList<>(mentions.size());
    long bytes = 0;
    for (Mention mention : mentions) {
      Content content = contentOf.apply(mention);
      bytes += content.valueBytes() + (page.blobs() ? content.blobLength() : 0);
      if (page.abridged() && bytes > Page.WHOLE_ROW_BYTES) {
        return abridged(series, mentions, contentOf);
      }
      whole.add(new Candidate(mention.id(), mention.timeMillis(), content));
    }
    return new Result.Latest(series, whole);
  }

  private static Result.Latest abridged(
      Series series, List<Mention> mentions, Function<Mention, Content> contentOf) {
    Mention winner = Collections.max(mentions, Mention.RANK);
    Content winning = contentOf.apply(winner);
    List<Candidate> shown = new ArrayList<>(2);
    List<Mention> omitted = new ArrayList<>();
    boolean contested = false;
    for (Mention mention : mentions) {
      Content content = contested || mention.equals(winner) ? winning : contentOf.apply(mention);
      boolean differs = !content.agreesWith(winning);
      contested |= differs;
      if (differs || mention.equals(winner)) {
        shown.add(new Candidate(mention.id(), mention.timeMillis(), content));
      } else {
        omitted.add(mention);
      }
    }
    return new Result.Latest(series, shown, omitted);
  }
}
