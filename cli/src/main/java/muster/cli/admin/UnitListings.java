package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.cli.shell.CommandFailure;
import muster.cli.source.Hubs;
import muster.client.authority.ListedUnit;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.client.read.Names;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.codec.Decoder;
import muster.proof.crypto.Hash;
import muster.proof.file.Attested;
import muster.proof.file.Label;
import muster.proof.file.ProofFile;
import muster.proof.log.Entry;
import muster.proof.merge.Answer;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/** Finds the listing of a unit's records among a command's sources. */
final class UnitListings {
  private UnitListings() {}

  /** A hub lists all that it holds, and is asked only for the pages that are wanted. */
  record AtHub(Path hub, UnitInfo unit, List<Entry> branches) implements ListedUnit {
    @Override
    public long from() {
      return 0;
    }

    @Override
    public void forEach(long from, long to, Consumer<Report> action) throws IOException {
      Hubs.use(
          hub,
          client -> page(client, Question.ofUnit(nameAt(client, unit), from), to, unit, action));
    }
  }

  /** A file may start and end anywhere in the log. */
  record InFile(List<Attested> pages, UnitInfo unit, List<Entry> branches, long from)
      implements ListedUnit {
    boolean isComplete() {
      return pages.stream().allMatch(page -> page.attestation().label() == Label.COMPLETE);
    }

    @Override
    public void forEach(long first, long to, Consumer<Report> action) {
      pages.stream()
          .flatMap(page -> reports(page.answer().toArray(), unit))
          .dropWhile(report -> report.id().position() < first)
          .takeWhile(report -> report.id().position() < to)
          .forEach(action);
    }
  }

  /** Null if no source lists the unit. Of several files, it takes the one that starts earliest. */
  static @Nullable ListedUnit find(Sources sources, Hash cluster, UnitInfo unit)
      throws IOException {
    Path hub = sources.caughtUpHub();
    if (hub != null) {
      return new AtHub(hub, unit, Hubs.use(hub, HubClient::frontier).entriesOf(unit.id()));
    }
    ListedUnit best = null;
    for (ProofFile proof : sources.proofs(cluster)) {
      Query.Unit first = queryOf(proof.reads().getFirst(), unit);
      if (first != null
          && proof.reads().stream().allMatch(page -> queryOf(page, unit) != null)
          && (best == null || first.from() < best.from())) {
        List<Entry> branches = proof.proof().frontier().entriesOf(unit.id());
        best = new InFile(proof.reads(), unit, branches, first.from());
      }
    }
    return best;
  }

  /** The hub may be behind on the roster, and one of 0.1 knows no {@code NAME@ORDINAL}. */
  private static String nameAt(HubClient hub, UnitInfo unit) throws IOException {
    Roster chosen = Roster.choose(hub.rosterBranches());
    if (chosen == null) {
      throw cannotList();
    }
    return new Names(chosen).unit(unit.id());
  }

  private static CommandFailure cannotList() {
    return CommandFailure.failed(
        "The hub cannot list the unit's records.", "Try again, or ask another hub.");
  }

  private static Reading page(
      HubClient hub, Question first, long to, UnitInfo unit, Consumer<Report> action)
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
      List<Report> listed = reports(evidence.answer(), unit).toList();
      listed.stream().filter(report -> report.id().position() < to).forEach(action);
      if (reading.cursor() == null || listed.stream().anyMatch(r -> r.id().position() >= to)) {
        return reading;
      }
      question = question.withCursor(reading.cursor());
    }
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
