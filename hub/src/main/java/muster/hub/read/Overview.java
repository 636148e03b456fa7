package muster.hub.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import muster.client.read.ApiException;
import muster.client.read.ApiJson;
import muster.client.read.ChangeFilter;
import muster.client.read.Changes;
import muster.client.read.FeedCursor;
import muster.client.read.Names;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.ResultJson;
import muster.client.read.Words;
import muster.hub.index.ChangeScan;
import muster.hub.index.QueryIndex;
import muster.proof.cache.BoundedCache;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.merge.Page;
import muster.proof.merge.Report;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.replica.DamagedException;
import org.jspecify.annotations.Nullable;

/** What a dashboard asks beside queries: the records since a cursor, and the kinds. Thread-safe. */
public final class Overview {
  /** Where a follower starts. */
  public sealed interface Start {
    /** At the frontier of the first page, which is then empty. */
    record Now() implements Start {}

    /** Before every record. */
    record Beginning() implements Start {}

    /** At the frontier of a proof that this hub has lately cited. */
    record AtProof(Hash proof) implements Start {}

    record AtCursor(FeedCursor cursor) implements Start {}
  }

  /** One follower's pages. */
  public interface Feed {
    Changes page(Start start, ReadOptions options) throws IOException, InterruptedException;
  }

  private static final int KINDS_ON_A_PAGE = 1_000;

  /** A record that one hub has listed is as a rule at the others well within this. */
  private static final Duration TIME_TO_SAVE = Duration.ofSeconds(3);

  /** By the unit and size of a log that was held back. */
  private final BoundedCache<Map.Entry<Long, Long>, Moment> firstMissed =
      new BoundedCache<>(1 << 14);

  private final Supplier<Moment> clock;
  private final ReadService service;
  private final ProofPicker picker;
  private final Answerer answerer;
  private final QueryIndex index;

  Overview(
      ReadService service,
      ProofPicker picker,
      Answerer answerer,
      QueryIndex index,
      Supplier<Moment> clock) {
    this.clock = clock;
    this.service = service;
    this.picker = picker;
    this.answerer = answerer;
    this.index = index;
  }

  /** The changes of the kinds that the reader may see. Fresh means as of this call, on any page. */
  public Feed feed(ChangeFilter filter, Predicate<String> kinds) {
    Moment asked = clock.get();
    return (start, options) ->
        service.asFarAsIndexed(
            options,
            asked,
            basis -> {
              answerer.requireIndexed(basis.proof());
              try {
                return changes(filter, kinds, cursorOf(start, basis.proof()), basis);
              } catch (DamagedException e) {
                throw Answerer.damaged();
              }
            });
  }

  /**
   * A page of kinds. It has all those of the frontier, and perhaps newer ones. Its cursor is the
   * last.
   */
  public Reading kinds(Predicate<String> kinds, @Nullable String after, ReadOptions options)
      throws ApiException, InterruptedException {
    if (after != null && after.getBytes(UTF_8).length > FieldRecord.MAX_KIND_BYTES) {
      throw ApiException.badRequest("That is no cursor. Pass the one from the page before, as is.");
    }
    return service.asFarAsIndexed(
        options,
        clock.get(),
        basis -> {
          SharedProof proof = basis.proof();
          answerer.requireIndexed(proof);
          List<String> found =
              index.kinds(
                  after, kinds, KINDS_ON_A_PAGE + 1, proof.frontier(), proof.claim().roster());
          List<JsonNode> page =
              found.stream()
                  .limit(KINDS_ON_A_PAGE)
                  .<JsonNode>map(kind -> ApiJson.MAPPER.createObjectNode().put("kind", kind))
                  .toList();
          return service
              .finish(basis, null, false)
              .withPage(
                  page, found.size() > KINDS_ON_A_PAGE ? found.get(KINDS_ON_A_PAGE - 1) : null);
        });
  }

  private Changes changes(
      ChangeFilter filter, Predicate<String> kinds, FeedCursor cursor, Basis basis)
      throws ApiException {
    Frontier frontier = basis.proof().frontier();
    Roster roster = basis.proof().claim().roster();
    Long onlyUnit = filter.unit() == null ? null : new Names(roster).idOf(filter.unit());
    ChangeScan.Found found =
        new ChangeScan(
                service.state().view().holdings(),
                cursor,
                record -> filter.matches(record) && kinds.test(record.kind()),
                unit -> onlyUnit == null || unit == onlyUnit,
                filter.limit() == 0 ? Page.FIRST.limit() : filter.limit())
            .upTo(frontier, roster, hindsightAt(basis.proof()));
    ResultJson json = new ResultJson(roster, true);
    List<Report> reports = index.reports(found.records(), filter.blobs(), frontier, roster);
    List<JsonNode> results =
        reports.stream()
            .<JsonNode>map(report -> new POJONode(new WrittenJson(json.utf8(report))))
            .toList();
    return new Changes(
        label(basis, found.heldBack())
            .withPage(results, found.next().text())
            .withDoubts(new PageDoubts(index, basis.proof()).ofChanges(reports)),
        found.more(),
        found.readAgain());
  }

  private ChangeScan.Hindsight hindsightAt(SharedProof proof) {
    return new ChangeScan.Hindsight(
        ids -> index.anyHasRivals(ids, proof.frontier(), proof.claim().roster()),
        (unit, size) -> wasNeverSaved(unit, size, proof.claim().asOf()));
  }

  /** Whether this hub has all that was saved well after it first missed that much of the log. */
  private boolean wasNeverSaved(long unit, long size, @Nullable Moment asOf) {
    Moment missed = firstMissed.get(Map.entry(unit, size), clock);
    return asOf != null && asOf.monotonicNanos() - missed.monotonicNanos() > TIME_TO_SAVE.toNanos();
  }

  /** A page that holds a log back may lack saved records, however current the copy is. */
  private Reading label(Basis basis, Map<Long, Long> heldBack) throws ApiException {
    if (heldBack.isEmpty()) {
      return service.finish(basis, null, false);
    }
    Map.Entry<Long, Long> first = heldBack.entrySet().iterator().next();
    Need unmet =
        basis.unmet() != null
            ? basis.unmet()
            : new Need(oldestAllowed(basis), first.getKey(), first.getValue(), null);
    Reading reading =
        service.finish(new Basis(basis.proof(), basis.maxAgeMillis(), unmet), null, false);
    List<String> reasons = new ArrayList<>(reading.reasons());
    reasons.add(
        "The cursor is past records of %s that this hub lacks, so their changes are held back. Wait, or ask another hub; if no hub has them, read the whole answer again, without the cursor."
            .formatted(
                Words.some(
                    new Names(basis.proof().claim().roster())
                        .units(List.copyOf(heldBack.keySet())))));
    return reading.withReasons(reasons);
  }

  private static Moment oldestAllowed(Basis basis) {
    Moment built = basis.proof().builtAt();
    return new Moment(
        built.monotonicNanos() - basis.maxAgeMillis() * 1_000_000,
        built.wallMillis() - basis.maxAgeMillis());
  }

  private FeedCursor cursorOf(Start start, SharedProof now) throws ApiException {
    Hash cluster = now.claim().roster().cluster();
    return switch (start) {
      case Start.Now() -> FeedCursor.at(cluster, now.frontier());
      case Start.Beginning() -> FeedCursor.start(cluster);
      case Start.AtProof(Hash proof) ->
          FeedCursor.at(cluster, picker.named(proof, service.state()).frontier());
      case Start.AtCursor(FeedCursor cursor) when cursor.belongsTo(cluster) -> cursor;
      case Start.AtCursor _ ->
          throw ApiException.badRequest(
              "That cursor or proof is from another cluster. Start without it.");
    };
  }
}
