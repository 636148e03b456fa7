package muster.depot.audit;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import muster.client.read.ApiException;
import muster.client.read.Evidence;
import muster.client.read.HubReads;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.check.Checker;
import muster.proof.check.Trust;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.file.ProofFile;
import muster.proof.log.Frontier;
import muster.proof.merge.Answer;
import muster.proof.merge.Page;
import muster.proof.merge.Place;
import muster.proof.merge.Query;
import org.jspecify.annotations.Nullable;

/** One answer at one frontier, a page at a time, each of which other hubs are asked to confirm. */
final class ConfirmedPages {
  private static final Duration CONFIRM_WAIT = Duration.ofSeconds(10);

  /** A page that the hub has signed. Unless it is {@code confirmed}, it may hide a row. */
  record Signed(Query query, Answer answer, boolean confirmed) {}

  private final HubReads hub;
  private final Trust trust;
  private final Checker checker;
  private final Frontier frontier;
  private final Query wanted;
  private Question question;
  private @Nullable Place after;

  /** {@code wanted} is what the hub must sign for {@code question}, whatever its page. */
  ConfirmedPages(
      HubReads hub,
      Trust trust,
      Checker checker,
      Frontier frontier,
      Question question,
      Query wanted) {
    this.hub = hub;
    this.trust = trust;
    this.checker = checker;
    this.frontier = frontier;
    this.question = question.withBlobs().canonicalOnly();
    this.wanted = wanted.with(Page.FIRST);
  }

  /**
   * Call it until an answer has no next page.
   *
   * @throws MalformedException if the hub signs something else than was asked
   */
  Signed next() throws IOException {
    Reading page = hub.query(question, ReadOptions.RECENT.at(frontier).withProof());
    Evidence evidence = page.evidence();
    if (evidence == null) {
      throw new IOException(String.join(" ", page.reasons()));
    }
    ProofFile file = Evidence.toFile(List.of(evidence));
    Verdict.Valid signed = checker.check(file).orThrow();
    MalformedException.require(file.queries().size() == 1, "the hub signed no answer");
    Query query = Query.decode(file.queries().getFirst().toArray());
    MalformedException.require(
        signed.frontier().equals(frontier)
            && query.with(Page.FIRST).equals(wanted)
            && query.page().blobs()
            && Objects.equals(query.page().after(), after),
        "the hub answered another question than was asked");
    Answer answer = evidence.decoded();
    if (answer.next() != null) {
      MalformedException.require(
          page.cursor() != null && (after == null || answer.next().compareTo(after) > 0),
          "the hub withholds the rest of its answer");
      after = answer.next();
      question = question.withCursor(Objects.requireNonNull(page.cursor()));
    }
    return new Signed(query, answer, willDo(signed) || isConfirmed(file));
  }

  private boolean willDo(Verdict.Valid signed) {
    return !signed.lacksConfirmation() && trust.objection(signed) == null;
  }

  private boolean isConfirmed(ProofFile file) throws IOException {
    try {
      ProofFile confirmed = hub.confirm(file, CONFIRM_WAIT, false).addTo(file);
      return checker.check(confirmed) instanceof Verdict.Valid valid && willDo(valid);
    } catch (ApiException | MalformedException _) {
      return false;
    }
  }
}
