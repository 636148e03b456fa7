package muster.client.decision;

import java.io.IOException;
import java.util.Objects;
import muster.client.read.Evidence;
import muster.client.read.HubReads;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.codec.MalformedException;
import muster.proof.file.Attestation;
import muster.proof.file.Label;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Place;
import muster.proof.merge.Query;
import org.jspecify.annotations.Nullable;

/**
 * Takes only answers whose signed query is the one that was asked. A true answer to an easier
 * question could hide a row, and other hubs would confirm it.
 *
 * @param unitIds gives the id of each unit that a question names
 */
record AskedQueries(HubReads hub, UnitIds unitIds) {
  interface UnitIds {
    long of(String name) throws IOException;
  }

  /**
   * @param after where the page before ended, by its signed answer
   * @throws MalformedException if the hub signed another query
   */
  Reading ask(Question question, @Nullable Place after, ReadOptions options) throws IOException {
    Reading reading = hub.query(question.canonicalOnly(), options);
    Evidence evidence = reading.evidence();
    if (evidence == null) {
      return reading;
    }
    Attestation attestation = evidence.attested().attestation();
    Query signed = Query.decode(attestation.query().toArray());
    MalformedException.require(
        Objects.equals(signed.page().after(), after)
            && asks(question.subject(), signed.with(Page.FIRST)),
        "it answers another question");
    MalformedException.require(
        signed.page().limit() >= (question.limit() == 0 ? Page.FIRST.limit() : question.limit()),
        "it answers with a shorter page than was asked for");
    // A client that has moved knows of records that this hub has yet to hear of.
    if (reading.provisional() && attestation.label() == Label.COMPLETE) {
      throw new OwnKnowledge.QueuedRecordsMissing(String.join(" ", reading.reasons()));
    }
    return reading;
  }

  /** Which rules of doubt will do is for {@link Grounds} to say. */
  private boolean asks(Question.Subject subject, Query query) throws IOException {
    return switch (subject) {
      case Question.WithPending(Question.Subject asked) ->
          query instanceof Query.WithPending(Query signed) && asks(asked, signed);
      case Question.DoubtsOn(String kind, String key) ->
          query instanceof Query.Doubts doubts && doubts.keys().equals(Keys.one(kind, key));
      default -> query.equals(queryOf(subject, Page.FIRST, unitIds));
    };
  }

  /** The canonical query for one page of a question that a unit may ask. */
  static Query queryOf(Question.Subject subject, Page page, UnitIds unitIds) throws IOException {
    return switch (subject) {
      case Question.Keyed(String kind, String key, _, boolean history) ->
          history
              ? new Query.History(Keys.one(kind, key), page)
              : new Query.Values(Keys.one(kind, key), page);
      case Question.Selected some -> some.query(page);
      case Question.WithPending(Question.Subject asked) ->
          new Query.WithPending(queryOf(asked, page, unitIds));
      case Question.OverruledOn(String kind, String key) ->
          new Query.Overruled(Keys.one(kind, key), page);
      case Question.DoubtsOn(String kind, String key) ->
          new Query.Doubts(Keys.one(kind, key), page);
      case Question.NamedOn named -> named.query(page);
      case Question.CountsOn(String kind, String key) ->
          new Query.Counts(Keys.one(kind, key), page);
      case Question.NewestOn(String kind, String key, long untilMillis, boolean anyChange) ->
          new Query.Newest(Keys.one(kind, key), untilMillis, anyChange, page);
      case Question.RequestedOn(String kind, String key, String unit, String requestId) -> {
        Keys keys = key == null ? Keys.all(kind) : Keys.one(kind, key);
        yield new Query.Requested(keys, unitIds.of(unit), requestId, page);
      }
      case Question.UnitFrom(String unit, long from) ->
          new Query.Unit(unitIds.of(unit), from, page);
      default -> throw new MalformedException("it answers another question");
    };
  }
}
