package muster.proof.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Predicate;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Count;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/** A question about the records at or below a frontier, and which page of its answer is wanted. */
public sealed interface Query {
  Page page();

  default QueryVersion version() {
    return page().version();
  }

  /** Null unless all that it selects is of these keys, or looks like it. */
  default @Nullable Keys keys() {
    return null;
  }

  /** The one kind of which its answer can tell; null if that is any. */
  default @Nullable String kind() {
    Keys keys = keys();
    return keys == null ? null : keys.kind();
  }

  /** False if it has rules by which only audits of old answers still go. */
  default boolean isAnswered() {
    return version() != QueryVersion.V1
        && !(this instanceof Doubts doubts && doubts.rules() != DoubtRules.THIRD);
  }

  /** The same question, for another page. */
  Query with(Page page);

  /**
   * The merged value of each key: {@link Result.Sum}, {@link Result.Latest}, {@link Result.Log}.
   */
  record Values(Keys keys, Page page) implements Query {
    @Override
    public Values with(Page other) {
      return new Values(keys, other);
    }

    /** Finds the first doubt on these keys, of which an answer of version 2 gives notice. */
    public Doubts firstDoubt() {
      return new Doubts(keys, Page.first(1).abridging().in(version()));
    }
  }

  /** Every record of each key, counted or not, as a {@link Report}. */
  record History(Keys keys, Page page) implements Query {
    @Override
    public History with(Page other) {
      return new History(keys, other);
    }
  }

  /**
   * For each {@code set} value, the latest words that would be candidates, had another unit not
   * superseded them, as a {@link Result.Latest}. Then, for any value, each unit's last denied
   * record within its revocation's cut-off, as a {@link Report}.
   */
  record Overruled(Keys keys, Page page) implements Query {
    /** A larger row gives way to a placeholder, so that no unit can swell others' decisions. */
    static final int MAX_DENIED_BYTES = 8192;

    /** A key's {@code set} value and its sum, which come before any log entry. */
    private static final int COMPARED_ROWS = 2;

    @Override
    public Overruled with(Page other) {
      return new Overruled(keys, other);
    }

    /** The answer has a notice if pending records change these. Null if it never has one. */
    public @Nullable Values compared() {
      return keys.exact() && version() != QueryVersion.V1
          ? new Values(keys, Page.first(COMPARED_ROWS).abridging().in(version()))
          : null;
    }
  }

  /**
   * What a query of one key would give if each unit had its {@link Roster#pendingGrant}, so that
   * the denied records on which the authority has yet to rule counted.
   */
  record WithPending(Query asked) implements Query {
    public WithPending {
      Keys keys = asked.keys();
      MalformedException.require(
          keys != null
              && keys.exact()
              && asked.version() != QueryVersion.V1
              && !(asked instanceof Select
                  || asked instanceof Contested
                  || asked instanceof WithPending)
              && !(asked instanceof Doubts doubts && doubts.rules() != DoubtRules.THIRD),
          "pending records count only in a query of one key, by the present rules, with no filter");
    }

    @Override
    public Page page() {
      return asked.page();
    }

    @Override
    public @Nullable Keys keys() {
      return asked.keys();
    }

    @Override
    public WithPending with(Page other) {
      return new WithPending(asked.with(other));
    }
  }

  /** Why the values of these keys may mislead, each row as a {@link Result.Doubt}. */
  record Doubts(Keys keys, Page page, DoubtRules rules) implements Query {
    public Doubts(Keys keys, Page page) {
      this(keys, page, DoubtRules.THIRD);
    }

    @Override
    public Doubts with(Page other) {
      return new Doubts(keys, other, rules);
    }

    public boolean findsHiddenReports() {
      return keys.exact() || version() != QueryVersion.V1;
    }
  }

  /**
   * The contested {@code set} values, each with only its winner and the highest-ranked candidate
   * that differs. Each other value takes up a row, and is left out.
   */
  record Contested(Keys keys, Page page) implements Query {
    @Override
    public Contested with(Page other) {
      return new Contested(keys, other);
    }
  }

  /**
   * The {@link NewestReport} on one key's sum, as a {@link Report}.
   *
   * @param untilMillis a record with a later time has a wrong clock, and is passed over
   * @param anyChange whether a take or an undo will do as well as a report
   */
  record Newest(Keys keys, long untilMillis, boolean anyChange, Page page) implements Query {
    public Newest {
      MalformedException.require(keys.exact(), "the newest report is that of one key");
    }

    @Override
    public Newest with(Page other) {
      return new Newest(keys, untilMillis, anyChange, other);
    }
  }

  /**
   * The unit's counted record with this request id, if it is on these keys, as a {@link Report}. An
   * id of the form {@code take:NAME:} stands for all that start with it, and for the {@link
   * OldTakes} of the decision {@code take:NAME}.
   */
  record Requested(Keys keys, long unit, String requestId, Page page) implements Query {
    public Requested {
      MalformedException.require(
          !requestId.isEmpty()
              && requestId.getBytes(UTF_8).length <= FieldRecord.MAX_REQUEST_ID_BYTES,
          "a request id has 1 to " + FieldRecord.MAX_REQUEST_ID_BYTES + " bytes");
    }

    public boolean isPrefix() {
      return requestId.matches("take:[^:]+:");
    }

    public boolean matches(String id) {
      return id.equals(requestId) || (id.startsWith(requestId) && isPrefix());
    }

    @Override
    public Requested with(Page other) {
      return new Requested(keys, unit, requestId, other);
    }
  }

  /**
   * The standing adds on these keys whose name or request id looks like a text, as {@link Report}s.
   */
  record Named(Keys keys, String name, Page page) implements Query {
    public Named {
      MalformedException.require(
          !name.isEmpty() && name.getBytes(UTF_8).length <= FieldRecord.MAX_KEY_BYTES,
          "a name to look for has 1 to " + FieldRecord.MAX_KEY_BYTES + " bytes");
      MalformedException.require(
          page.version().isAtLeast(QueryVersion.V3),
          "a search by name needs the roster at level 0.5");
    }

    public boolean matches(FieldRecord record) {
      String number =
          page.version().isAtLeast(QueryVersion.V4)
              ? SerialNumbers.numberOf(record.details().name())
              : "";
      return record.op() == Op.ADD
          && (SerialNumbers.shareStem(record.details().name(), name)
              || (!number.isEmpty() && number.equals(SerialNumbers.stemOf(name)))
              || Inclusions.textsOf(record).anyMatch(text -> Spelling.areAlike(text, name)));
    }

    @Override
    public Named with(Page other) {
      return new Named(keys, name, other);
    }
  }

  /**
   * The candidates of the sheets with these names, each as a {@link Report}. The one that gives the
   * rows is counted, others of its version are duplicates, and rivals are void.
   */
  record Sheets(Keys keys, Page page) implements Query {
    @Override
    public Sheets with(Page other) {
      return new Sheets(keys, other);
    }
  }

  /**
   * The counts that may take in a record which has yet to come, each as a {@link Report}: the
   * candidates, and the others that are counted, not superseded, and {@link #mayAwait} one.
   */
  record Counts(Keys keys, Page page) implements Query {
    /** Whether it includes a record that the frontier lacks, or a take by its request id. */
    public static boolean mayAwait(Count count, Predicate<RecordId> lacked) {
      return count.names().stream().anyMatch(Counts::showsIncludersOf)
          || count.records().stream().anyMatch(id -> id.unit() != UnitId.ROSTER && lacked.test(id));
    }

    /** Whether an answer has every count that includes this name or request id. */
    public static boolean showsIncludersOf(String name) {
      return name.startsWith("take:");
    }

    @Override
    public Counts with(Page other) {
      return new Counts(keys, other);
    }
  }

  /**
   * The rows of {@link Values} or of {@link History} that meet a filter, with a {@link RowSummary}.
   *
   * @param grouping null to list the rows; otherwise they are only counted, on one page
   */
  record Select(Keys keys, boolean history, Filter filter, @Nullable Grouping grouping, Page page)
      implements Query {
    public Select {
      MalformedException.require(
          !history || !filter.contested(), "a history has no contested rows");
      MalformedException.require(grouping == null || page.after() == null, "a count has one page");
      MalformedException.require(
          grouping == null || grouping.sum() == null || !history,
          "a history has records that do not count, so it has no sum");
    }

    @Override
    public Select with(Page other) {
      return new Select(keys, history, filter, grouping, other);
    }

    public boolean matches(RowReport report) {
      return filter.matches(report, version());
    }

    /** See {@link Filter#lacked}. */
    public int lacked(RowReport report) {
      return filter.lacked(report, version());
    }

    /** Whether a series with that op can have a row in its answer. */
    public boolean reads(Op op) {
      return filter.contested() ? op == Op.SET : history || op != Op.SHEET;
    }
  }

  /** Every record of one unit from a position on, counted or not, as a {@link Report}. */
  record Unit(long unit, long from, Page page) implements Query {
    public Unit {
      if (from < 0) {
        throw new IllegalArgumentException("positions start at 0, not " + from);
      }
    }

    @Override
    public Unit with(Page other) {
      return new Unit(unit, from, other);
    }
  }

  /** The canonical bytes, which a hub signs. */
  default byte[] encode() {
    Encoder out = new Encoder();
    write(out);
    return out.toByteArray();
  }

  static Query decode(byte[] bytes) {
    return Decoder.whole(bytes, Query::read);
  }

  default void write(Encoder out) {
    writeSubject(out.u8(version().number()));
    page().write(out);
  }

  private void writeSubject(Encoder out) {
    switch (this) {
      case WithPending(Query asked) -> asked.writeSubject(out.u8(13));
      case Values values -> values.keys().write(out.u8(0));
      case History history -> history.keys().write(out.u8(1));
      case Unit unit -> out.u8(2).i64(unit.unit()).varint(unit.from());
      case Contested contested -> contested.keys().write(out.u8(5));
      case Overruled overruled -> overruled.keys().write(out.u8(3));
      case Doubts doubts ->
          doubts
              .keys()
              .write(
                  out.u8(
                      switch (doubts.rules()) {
                        case FIRST -> 4;
                        case SECOND -> 6;
                        case THIRD -> 9;
                      }));
      case Named named -> {
        named.keys().write(out.u8(14));
        out.text(named.name());
      }
      case Sheets sheets -> sheets.keys().write(out.u8(10));
      case Counts counts -> counts.keys().write(out.u8(11));
      case Select select -> {
        select.keys().write(out.u8(12));
        select.filter().write(out.bool(select.history()));
        out.optional(select.grouping(), Grouping::write);
      }
      case Requested one -> {
        one.keys().write(out.u8(8));
        out.i64(one.unit()).text(one.requestId());
      }
      case Newest newest -> {
        newest.keys().write(out.u8(7));
        out.i64(newest.untilMillis()).bool(newest.anyChange());
      }
    }
  }

  static Query read(Decoder in) {
    QueryVersion version = QueryVersion.of(in.u8());
    int type = in.u8();
    return type == 13 ? new WithPending(read(in.u8(), in, version)) : read(type, in, version);
  }

  private static Query read(int type, Decoder in, QueryVersion version) {
    return switch (type) {
      case 0 -> new Values(Keys.read(in), Page.read(in, version));
      case 1 -> new History(Keys.read(in), Page.read(in, version));
      case 2 -> new Unit(in.i64(), in.varint(), Page.read(in, version));
      case 3 -> new Overruled(Keys.read(in), Page.read(in, version));
      case 4 -> new Doubts(Keys.read(in), Page.read(in, version), DoubtRules.FIRST);
      case 5 -> new Contested(Keys.read(in), Page.read(in, version));
      case 6 -> new Doubts(Keys.read(in), Page.read(in, version), DoubtRules.SECOND);
      case 7 -> new Newest(Keys.read(in), in.i64(), in.bool(), Page.read(in, version));
      case 8 ->
          new Requested(
              Keys.read(in),
              in.i64(),
              in.text(FieldRecord.MAX_REQUEST_ID_BYTES),
              Page.read(in, version));
      case 9 -> new Doubts(Keys.read(in), Page.read(in, version), DoubtRules.THIRD);
      case 10 -> new Sheets(Keys.read(in), Page.read(in, version));
      case 11 -> new Counts(Keys.read(in), Page.read(in, version));
      case 12 ->
          new Select(
              Keys.read(in),
              in.bool(),
              Filter.read(in),
              in.optional(Grouping::read),
              Page.read(in, version));
      case 14 ->
          new Named(Keys.read(in), in.text(FieldRecord.MAX_KEY_BYTES), Page.read(in, version));
      default -> throw new MalformedException("unknown type of query");
    };
  }
}
