package muster.hub.read;

import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import muster.client.read.ApiException;
import muster.client.read.Names;
import muster.client.read.Question;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Filter;
import muster.proof.merge.Grouping;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Place;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/** Turns a reader's question into the canonical query at a proof's frontier. */
final class Queries {
  private Queries() {}

  static Query of(Question question, @Nullable Cursor cursor, ReadPoint proof) throws ApiException {
    Names names = new Names(proof.roster());
    try {
      int limit = question.limit() == 0 ? Page.FIRST.limit() : question.limit();
      QueryVersion version =
          Collections.min(List.of(question.version(), QueryVersion.latestAt(proof.roster())));
      Page page =
          new Page(limit, question.blobs(), cursor == null ? null : cursor.after()).in(version);
      return switch (question.subject()) {
        case Question.WithPending(Question.Subject asked) ->
            new Query.WithPending(of(question.about(asked), cursor, proof));
        case Question.Keyed(String kind, String text, boolean exact, boolean history) -> {
          Keys keys = new Keys(kind, text, exact);
          yield history ? new Query.History(keys, page) : new Query.Values(keys, page);
        }
        case Question.Selected some when cursor == null -> some.query(page);
        case Question.Selected(Question.Keyed keyed, Filter filter, Grouping grouping) -> {
          Cursor first = Objects.requireNonNull(cursor);
          Filter same = filter.between(first.afterMillis(), first.beforeMillis());
          MalformedException.require(
              (same.afterMillis() == null) == (filter.afterMillis() == null)
                  && (same.beforeMillis() == null) == (filter.beforeMillis() == null),
              "that cursor is of another question");
          yield new Question.Selected(keyed, same, grouping).query(page);
        }
        case Question.OverruledOn(String kind, String key) ->
            new Query.Overruled(Keys.one(kind, key), page);
        case Question.DoubtsOn(String kind, String key) ->
            new Query.Doubts(Keys.one(kind, key), page);
        case Question.SheetsOf(String kind, String text, boolean exact) ->
            new Query.Sheets(new Keys(kind, text, exact), page);
        case Question.CountsOn(String kind, String key) ->
            new Query.Counts(Keys.one(kind, key), page);
        case Question.NewestOn(String kind, String key, long untilMillis, boolean anyChange) ->
            new Query.Newest(Keys.one(kind, key), untilMillis, anyChange, page);
        case Question.NamedOn asked -> asked.query(page);
        case Question.RequestedOn asked -> requested(asked, names, page);
        case Question.OneCandidate(String kind, String key, RecordId id) ->
            new Query.History(
                Keys.one(kind, key),
                new Page(
                        1,
                        question.blobs(),
                        new Place(new Series(kind, key, Op.SET), justBefore(id)))
                    .in(version));
        case Question.ContestedKeys(String kind, String prefix) ->
            new Query.Contested(Keys.prefix(kind, prefix), page);
        case Question.UnitFrom(String unit, long from) ->
            new Query.Unit(names.idOf(unit), from, page);
        case Question.UnitTail(String unit, long last) -> {
          long id = names.idOf(unit);
          yield new Query.Unit(id, Math.max(0, proof.frontier().sizeOf(id) - last), page);
        }
      };
    } catch (IllegalArgumentException e) {
      throw ApiException.badRequest("Bad query: " + e.getMessage() + ".");
    }
  }

  private static Query requested(Question.RequestedOn asked, Names names, Page page)
      throws ApiException {
    Keys keys = asked.key() == null ? Keys.all(asked.kind()) : Keys.one(asked.kind(), asked.key());
    return new Query.Requested(keys, names.idOf(asked.unit()), asked.requestId(), page);
  }

  /** A page starts after a place, so one that starts with a record needs the id before its own. */
  private static RecordId justBefore(RecordId id) {
    BigInteger root =
        new BigInteger(1, id.root().toArray()).subtract(BigInteger.ONE).max(BigInteger.ZERO);
    return new RecordId(id.unit(), id.position(), Hash.fromHex("%064x".formatted(root)));
  }
}
