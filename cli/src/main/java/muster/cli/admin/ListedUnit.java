package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.cli.CommandFailure;
import muster.cli.read.Hubs;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.client.read.Names;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.io.transfer.SignedRoster;
import muster.proof.codec.Decoder;
import muster.proof.crypto.Hash;
import muster.proof.file.Attested;
import muster.proof.file.ProofFile;
import muster.proof.merge.Answer;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/** One unit's records as a hub lists them: live, or in a proof file that was carried over. */
interface ListedUnit {
  /** Passes on the records from that position, in order. */
  void forEach(long from, Consumer<Report> action) throws IOException;

  /** Null if no source lists the unit. */
  static @Nullable ListedUnit find(Sources sources, Hash cluster, UnitInfo unit)
      throws IOException {
    Path hub = sources.hub();
    if (hub != null) {
      return (from, action) ->
          Hubs.use(
              hub,
              client -> page(client, Question.ofUnit(nameAt(client, unit), from), unit, action));
    }
    for (ProofFile proof : sources.proofs(cluster)) {
      List<Attested> pages = proof.reads();
      if (pages.stream().allMatch(page -> listsFromStart(page, unit))) {
        return (from, action) ->
            pages.stream()
                .flatMap(page -> reports(page.answer().toArray(), unit))
                .filter(report -> report.id().position() >= from)
                .forEach(action);
      }
    }
    return null;
  }

  /** The hub may be behind on the roster, and one of 0.1 knows no {@code NAME@ORDINAL}. */
  private static String nameAt(HubClient hub, UnitInfo unit) throws IOException {
    Roster chosen = Roster.choose(hub.roster().stream().map(SignedRoster::roster).toList());
    if (chosen == null) {
      throw cannotList();
    }
    return new Names(chosen).unit(unit.id());
  }

  private static CommandFailure cannotList() {
    return CommandFailure.failed(
        "The hub cannot list the unit's records.", "Try again, or ask another hub.");
  }

  private static Reading page(HubClient hub, Question first, UnitInfo unit, Consumer<Report> action)
      throws IOException {
    Question question = first.withLimit(Page.MAX_LIMIT).canonicalOnly();
    while (true) {
      Reading reading = hub.query(question, ReadOptions.RECENT);
      Evidence evidence = reading.evidence();
      // The name may have passed to another unit meanwhile.
      if (evidence == null
          || evidence.answer() == null
          || queryOf(evidence.attested(), unit) == null) {
        throw cannotList();
      }
      reports(evidence.answer(), unit).forEach(action);
      if (reading.cursor() == null) {
        return reading;
      }
      question = question.withCursor(reading.cursor());
    }
  }

  private static boolean listsFromStart(Attested page, UnitInfo unit) {
    Query.Unit query = queryOf(page, unit);
    return query != null && query.from() == 0;
  }

  /** Null unless the page lists that unit. */
  private static Query.@Nullable Unit queryOf(Attested page, UnitInfo unit) {
    return page.attestation().hasQuery()
            && Decoder.whole(page.attestation().query().toArray(), Query::read)
                instanceof Query.Unit query
            && query.unit() == unit.id()
        ? query
        : null;
  }

  private static Stream<Report> reports(byte[] answer, UnitInfo unit) {
    return Answer.decode(answer).results().stream()
        .filter(Report.class::isInstance)
        .map(Report.class::cast)
        .filter(report -> report.id().unit() == unit.id());
  }
}
