package muster.client.decision;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import muster.client.read.ApiException;
import muster.client.read.Evidence;
import muster.client.read.HubReads;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.crypto.Hash;
import muster.proof.file.Label;
import muster.proof.file.ProofFile;
import muster.proof.merge.Answer;
import muster.proof.merge.Page;
import muster.proof.merge.Result;

/** Answers at one frontier, whose proof has been checked and has all that the unit knew. */
public final class CheckedRead {
  private final HubReads hub;
  private final Map<Question, Reading> firstPages;
  private final ProofFile file;
  private final Verdict.Valid proof;

  private CheckedRead(
      HubReads hub, Map<Question, Reading> firstPages, ProofFile file, Verdict.Valid proof) {
    this.hub = hub;
    this.firstPages = firstPages;
    this.file = file;
    this.proof = proof;
  }

  /** Reads the first page of each answer as of now, for up to {@code fresh}. */
  public static CheckedRead of(
      HubReads hub, List<Question> questions, OwnKnowledge known, Duration fresh)
      throws IOException {
    try {
      return known.read(fresh, options -> read(hub, questions, known, options));
    } catch (ApiException e) {
      throw e;
    } catch (IOException e) {
      throw new IOException(e.getMessage() + " Nothing was written.", e);
    }
  }

  private static CheckedRead read(
      HubReads hub, List<Question> questions, OwnKnowledge known, ReadOptions first)
      throws IOException {
    Map<Question, Reading> pages = new LinkedHashMap<>();
    List<Evidence> signed = new ArrayList<>();
    for (Question question : questions) {
      ReadOptions options = signed.isEmpty() ? first.withProof() : citing(signed.getFirst());
      Reading page = hub.query(question.canonicalOnly(), options);
      pages.put(question, page);
      signed.add(evidenceIn(page));
    }
    known.noteShown(signed.stream().map(Evidence::decoded));
    ProofFile file =
        Evidence.toFile(signed.isEmpty() ? List.of(evidenceIn(hub.prove(first))) : signed);
    Verdict.Valid proof =
        switch (new Checker(known.folder().roster().cluster()).check(file)) {
          case Verdict.Valid valid -> valid;
          case Verdict.Invalid(String reason) ->
              throw new IOException(
                  "The hub's proof will not do: " + reason + ". Ask a hub that is in service.");
        };
    // Even after a provisional read, a new record would bury this unit's own by its position.
    if (proof.label() == Label.COMPLETE) {
      known.require(proof);
    } else {
      known.requireOwnRecords(proof.frontier());
    }
    return new CheckedRead(hub, pages, file, proof);
  }

  public ProofFile file() {
    return file;
  }

  public Verdict.Valid proof() {
    return proof;
  }

  /** A question that was not among the first is asked now, at the same frontier. */
  public Answer firstPage(Question question) throws IOException {
    return evidenceIn(page(question)).decoded();
  }

  /** Goes through every page of an answer. */
  public void visit(Question question, Consumer<Result> visitor) throws IOException {
    Question whole = question.withLimit(Page.MAX_LIMIT);
    for (Reading page = page(whole); ; page = page(whole.withCursor(page.cursor()))) {
      evidenceIn(page).decoded().results().forEach(visitor);
      if (page.cursor() == null) {
        return;
      }
    }
  }

  private Reading page(Question question) throws IOException {
    Reading known = firstPages.get(question);
    return known != null
        ? known
        : hub.query(question.canonicalOnly(), ReadOptions.RECENT.citing(file.proof().hash()));
  }

  private static ReadOptions citing(Evidence earlier) {
    return ReadOptions.RECENT.citing(Hash.fromHex(earlier.proofHash()));
  }

  private static Evidence evidenceIn(Reading reading) throws IOException {
    if (reading.evidence() == null) {
      throw new IOException(String.join(" ", reading.reasons()));
    }
    return reading.evidence();
  }
}
