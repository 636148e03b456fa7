package muster.proof.merge;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import org.jspecify.annotations.Nullable;

/**
 * One page of the answer to a query. It depends on the query and the frontier alone.
 *
 * @param next where the following page resumes; null on the last page
 * @param summary null unless the query is a {@link Query.Select}, or there is a notice
 */
public record Answer(List<Result> results, @Nullable Place next, @Nullable RowSummary summary) {
  public static final int VERSION = 1;
  private static final int WITH_SUMMARY = 2;

  public Answer {
    results = List.copyOf(results);
  }

  public Answer(List<Result> results, @Nullable Place next) {
    this(results, next, null);
  }

  /** These values with notice of their doubts, so that nobody can cut those from a proof unseen. */
  public Answer noting(Answer doubts) {
    return noting(doubts.results.stream().map(row -> row.series().key()).toList());
  }

  /** These overruled reports, with a notice if pending records would change their key. */
  public Answer notingPending(Query.Overruled query, Function<Query, Answer> answers) {
    Query values = query.compared();
    return values == null
            || answers
                .apply(values)
                .hash()
                .equals(answers.apply(new Query.WithPending(values)).hash())
        ? this
        : noting(List.of(query.keys().text()));
  }

  private Answer noting(List<String> keys) {
    return keys.isEmpty()
        ? this
        : new Answer(results, next, new RowSummary(List.of(), List.of(), keys));
  }

  /** The canonical bytes. */
  public byte[] encode() {
    Encoder out = new Encoder();
    write(out);
    return out.toByteArray();
  }

  public static Answer decode(byte[] bytes) {
    return Decoder.whole(bytes, Answer::read);
  }

  /** The SHA-256 of {@link #encode()}, which a hub signs. */
  public Hash hash() {
    return Hash.of(encode());
  }

  public void write(Encoder out) {
    out.u8(summary == null ? VERSION : WITH_SUMMARY);
    if (summary != null) {
      summary.write(out);
    }
    out.list(results, Result::write).optional(next, Place::write);
  }

  public static Answer read(Decoder in) {
    int version = in.u8();
    if (version != VERSION && version != WITH_SUMMARY) {
      throw new MalformedException(
          "an answer has format version " + version + ", and this program reads versions 1 and 2");
    }
    RowSummary summary = version == VERSION ? null : RowSummary.read(in);
    return new Answer(in.list(Page.MAX_LIMIT, Result::read), in.optional(Place::read), summary);
  }

  /** The results that are single records. */
  public Stream<Report> reports() {
    return results.stream().filter(Report.class::isInstance).map(Report.class::cast);
  }
}
