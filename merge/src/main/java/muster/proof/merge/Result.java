package muster.proof.merge;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Op;
import muster.proof.log.RecordId;

/** One item of an answer: a merged value, or a single record. */
public sealed interface Result permits Result.Sum, Result.Latest, Result.Log, Result.Doubt, Report {
  Series series();

  /** Whether this is a {@code set} value that leaves out the contents of some candidates. */
  default boolean abridged() {
    return this instanceof Doubt doubt
        ? doubt.subject().abridged()
        : this instanceof Latest latest && !latest.omitted().isEmpty();
  }

  /** The records that it names. A sum names none. */
  default Stream<RecordId> ids() {
    return switch (this) {
      case Sum _ -> Stream.empty();
      case Latest latest -> latest.mentions().stream().map(Mention::id);
      case Log log -> log.reports().stream().map(Report::id);
      case Report report -> Stream.of(report.id());
      case Doubt doubt -> doubt.subject().ids();
    };
  }

  /** An {@code add} value. There is a part for each unit that wrote it, in unit order. */
  record Sum(Series series, List<Part> parts) implements Result {
    public Sum {
      parts = List.copyOf(parts);
    }

    public BigInteger total() {
      return parts.stream().map(Part::sum).reduce(BigInteger.ZERO, BigInteger::add);
    }
  }

  /**
   * A {@code set} value. There is at least one candidate, and both lists are in id order.
   *
   * @param omitted the other candidates of an abridged row; none changes the winner or {@link
   *     #contested}
   */
  record Latest(Series series, List<Candidate> candidates, List<Mention> omitted)
      implements Result {
    private static final Comparator<Candidate> BY_RANK =
        Comparator.comparing(Candidate::mention, Mention.RANK);

    public Latest {
      candidates = List.copyOf(candidates);
      omitted = List.copyOf(omitted);
    }

    public Latest(Series series, List<Candidate> candidates) {
      this(series, candidates, List.of());
    }

    /** The candidate with the highest time, and then the highest id. */
    public Candidate winner() {
      return Collections.max(candidates, BY_RANK);
    }

    /** Every candidate, omitted or not, in id order. */
    public List<Mention> mentions() {
      List<Mention> all = new ArrayList<>(candidates.size() + omitted.size());
      candidates.forEach(candidate -> all.add(candidate.mention()));
      all.addAll(omitted);
      all.sort(Comparator.comparing(Mention::id));
      return Collections.unmodifiableList(all);
    }

    /** Whether any two candidates differ in the bytes of their values or blobs. */
    public boolean contested() {
      Content first = candidates.getFirst().content();
      return candidates.size() > 1
          && candidates.stream().anyMatch(candidate -> !candidate.content().agreesWith(first));
    }
  }

  /** The counted records of a {@code log} value that fall on this page, in id order. */
  record Log(Series series, List<Report> reports) implements Result {
    public Log {
      reports = List.copyOf(reports);
    }
  }

  /** A record or a value that puts a key in doubt, and why. */
  record Doubt(Cause cause, Result subject) implements Result {
    public Doubt {
      MalformedException.require(
          !(subject instanceof Log || subject instanceof Doubt), "a doubt is on a record or value");
    }

    @Override
    public Series series() {
      return subject.series();
    }

    public Place place() {
      return new Place(series(), subject instanceof Report report ? report.id() : null);
    }
  }

  default void write(Encoder out) {
    if (this instanceof Doubt doubt) {
      doubt.subject().write(out.u8(3).u8(doubt.cause().code()));
      return;
    }
    series().write(out.u8(abridged() ? 2 : this instanceof Report ? 1 : 0));
    switch (this) {
      case Sum sum -> out.list(sum.parts(), Part::write);
      case Latest latest when abridged() ->
          out.list(latest.candidates(), Candidate::write).list(latest.omitted(), Mention::write);
      case Latest latest -> out.list(latest.candidates(), Candidate::write);
      case Log log -> out.list(log.reports(), Report::writeWithoutSeries);
      case Report report -> report.writeWithoutSeries(out);
      case Doubt _ -> throw new IllegalStateException("a doubt has no series of its own");
    }
  }

  static Result read(Decoder in) {
    int form = in.u8();
    return form == 3 ? new Doubt(Cause.read(in), read(in.u8(), in)) : read(form, in);
  }

  private static Result read(int form, Decoder in) {
    Series series = Series.read(in);
    if (form == 1) {
      return Report.read(series, in);
    }
    if (form == 2 && series.op() == Op.SET) {
      return new Latest(series, readSome(in, Candidate::read), readSome(in, Mention::read));
    }
    MalformedException.require(form == 0, "unknown form of a result");
    return switch (series.op()) {
      case ADD -> new Sum(series, readSome(in, Part::read));
      case SET -> new Latest(series, readSome(in, Candidate::read));
      case LOG -> new Log(series, readSome(in, report -> Report.read(series, report)));
      case COUNT, SHEET -> throw new MalformedException("only set, add and log have values");
    };
  }

  /** Each item takes a byte at least, which bounds the count. */
  private static <T> List<T> readSome(Decoder in, Function<Decoder, T> reader) {
    List<T> items = in.list(in.remaining(), reader);
    MalformedException.require(!items.isEmpty(), "a merged value has no record behind it");
    return items;
  }
}
