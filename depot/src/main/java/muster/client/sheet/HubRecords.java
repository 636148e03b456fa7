package muster.client.sheet;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.log.UnitId;
import muster.proof.merge.Filter;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.roster.Roster;

/** Reads what is saved at a hub. Reading a unit's log takes a token that may read every kind. */
public final class HubRecords implements SavedRecords {
  private final HubClient hub;
  private final Roster roster;
  private ReadOptions options = ReadOptions.RECENT.withFresh(Duration.ofSeconds(30));

  /** The roster is that of the unit that imports. */
  public HubRecords(HubClient hub, Roster roster) {
    this.hub = hub;
    this.roster = roster;
  }

  @Override
  public long passedMillis() throws IOException {
    Evidence evidence = evidenceIn(hub.prove(options.withProof()));
    return switch (new Checker(roster.cluster()).check(Evidence.toFile(List.of(evidence)))) {
      case Verdict.Valid proof -> Objects.requireNonNullElse(proof.currency().asOfMillis(), 0L);
      case Verdict.Invalid(String reason) ->
          throw new ImportRefusedException("That hub's proof will not do: " + reason + ".", "");
    };
  }

  @Override
  public void visitLog(long unit, Consumer<Report> visitor) throws IOException {
    // The unit may not have heard that it was renamed.
    String name =
        Stream.concat(hub.rosterBranches().stream(), Stream.of(roster))
            .map(one -> one.unit(unit))
            .filter(Objects::nonNull)
            .findFirst()
            .orElseThrow()
            .name();
    visit(Question.ofUnit(name + "@" + UnitId.ordinal(unit), 0), Report.class, visitor);
  }

  @Override
  public void visitHistory(Keys keys, Consumer<Report> visitor) throws IOException {
    var history = new Question.Keyed(keys.kind(), keys.text(), keys.exact(), true);
    visit(Question.of(history), Report.class, visitor);
  }

  @Override
  public void visitSince(String kind, long fromMillis, Consumer<Report> visitor)
      throws IOException {
    Question history = Question.of(new Question.Keyed(kind, "", false, true));
    visit(history.where(Filter.NONE.between(fromMillis, null)), Report.class, visitor);
  }

  @Override
  public void visitVersions(Keys sheets, Consumer<Report> visitor) throws IOException {
    var versions = new Question.SheetsOf(sheets.kind(), sheets.text(), sheets.exact());
    visit(Question.of(versions), Report.class, visitor);
  }

  @Override
  public void visitSums(String kind, Consumer<Result.Sum> visitor) throws IOException {
    visit(Question.of(new Question.Keyed(kind, "", false, false)), Result.Sum.class, visitor);
  }

  private <T> void visit(Question subject, Class<T> sort, Consumer<T> visitor) throws IOException {
    if (!hub.status().cluster().equals(roster.cluster().hex())) {
      throw new ImportRefusedException("That hub belongs to another cluster.", "");
    }
    Question question = subject.withLimit(Page.MAX_LIMIT).withBlobs().canonicalOnly();
    Reading page = hub.query(question, options);
    if (!page.complete()) {
      throw new IOException(
          "The read at %s was PROVISIONAL, so it may lack some imports. Nothing was written. Try again, or ask another hub."
              .formatted(page.hub()));
    }
    options = options.after(page);
    while (true) {
      evidenceIn(page).decoded().results().stream()
          .filter(sort::isInstance)
          .map(sort::cast)
          .forEach(visitor);
      String cursor = page.cursor();
      if (cursor == null) {
        return;
      }
      page = hub.query(question.withCursor(cursor), ReadOptions.RECENT);
    }
  }

  private static Evidence evidenceIn(Reading page) throws IOException {
    Evidence evidence = page.evidence();
    if (evidence == null) {
      throw new IOException(String.join(" ", page.reasons()) + " Nothing was written.");
    }
    return evidence;
  }
}
