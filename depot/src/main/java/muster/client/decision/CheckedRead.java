package muster.client.decision;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import muster.client.read.ApiException;
import muster.client.read.ConfirmationReply;
import muster.client.read.Evidence;
import muster.client.read.HubReads;
import muster.client.read.Names;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Label;
import muster.proof.file.ProofFile;
import muster.proof.merge.Answer;
import muster.proof.merge.Page;
import muster.proof.merge.Place;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import org.jspecify.annotations.Nullable;

/**
 * Answers at one frontier, whose proof has been checked and has all that the unit knew. Unless it
 * is {@link #confirmed}, they are one hub's word, so prove the {@link #rows} that a write rests on.
 */
public final class CheckedRead {
  /** No other hub has signed the same answer. */
  public static final class Unconfirmed extends IOException {
    Unconfirmed(String message) {
      super(message);
    }
  }

  private final HubReads hub;
  private final Checker checker;
  private final Map<Question, Reading> firstPages;
  private final ProofFile file;
  private final Verdict.Valid proof;

  /** For each answer's confirmations, or null if it needs none. */
  private final @Nullable Duration confirmWait;

  private CheckedRead(
      HubReads hub,
      Checker checker,
      Map<Question, Reading> firstPages,
      ProofFile file,
      Verdict.Valid proof,
      @Nullable Duration confirmWait) {
    this.confirmWait = confirmWait;
    this.hub = hub;
    this.checker = checker;
    this.firstPages = firstPages;
    this.file = file;
    this.proof = proof;
  }

  /** Reads the first page of each answer as of now, for up to {@code fresh}. */
  public static CheckedRead of(
      HubReads hub, List<Question> questions, OwnKnowledge known, Duration fresh)
      throws IOException {
    return attempt(known, fresh, options -> read(hub, questions, known, options));
  }

  /** A read of which other hubs must confirm each answer, within {@code fresh} for each. */
  public static CheckedRead confirmed(HubReads hub, OwnKnowledge known, Duration fresh)
      throws IOException {
    return attempt(
            known, fresh, options -> read(hub, List.of(), known, options.withConfirmable(true)))
        .confirming(fresh);
  }

  /** At the same frontier, but each answer throws {@link Unconfirmed} unless it is confirmed. */
  public CheckedRead confirming(Duration wait) {
    return new CheckedRead(
        hub, checker, Map.of(), file, proof, proof.lacksConfirmation() ? wait : null);
  }

  private static CheckedRead attempt(
      OwnKnowledge known, Duration fresh, OwnKnowledge.Read<CheckedRead> read) throws IOException {
    try {
      return known.read(fresh, read);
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
      Reading page =
          ask(new AskedQueries(hub, _ -> known.folder().self().id()), question, null, options);
      pages.put(question, page);
      signed.add(evidenceIn(page));
    }
    known.noteShown(signed.stream().map(Evidence::decoded));
    ProofFile file =
        Evidence.toFile(signed.isEmpty() ? List.of(evidenceIn(hub.prove(first))) : signed);
    Checker checker = new Checker(known.folder().roster().cluster());
    Verdict.Valid proof =
        switch (checker.check(file)) {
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
    return new CheckedRead(hub, checker, pages, file, proof, null);
  }

  public ProofFile file() {
    return file;
  }

  public Verdict.Valid proof() {
    return proof;
  }

  public ProvedRows rows() {
    return new ProvedRows(hub, file.proof().hash(), proof);
  }

  /** A question that was not among the first is asked now, at the same frontier. */
  public Answer firstPage(Question question) throws IOException {
    return evidenceIn(page(question, null)).decoded();
  }

  /** Goes through every page of an answer. */
  public void visit(Question question, Consumer<Result> visitor) throws IOException {
    Question whole = question.withLimit(Page.MAX_LIMIT);
    Reading page = page(whole, null);
    while (true) {
      Answer answer = evidenceIn(page).decoded();
      answer.results().forEach(visitor);
      if (answer.next() == null) {
        return;
      }
      if (page.cursor() == null) {
        throw new IOException("The hub withholds the rest of its answer. Ask another hub.");
      }
      page = page(whole.withCursor(page.cursor()), answer.next());
    }
  }

  /** Those of them that are wanted. */
  List<Report> reports(Question question, Predicate<Report> wanted) throws IOException {
    List<Report> found = new ArrayList<>();
    visit(
        question,
        row -> {
          if (row instanceof Report report && wanted.test(report)) {
            found.add(report);
          }
        });
    return found;
  }

  private Reading page(Question question, @Nullable Place after) throws IOException {
    Reading known = after == null ? firstPages.get(question) : null;
    if (known != null) {
      return known;
    }
    var queries = new AskedQueries(hub, new Names(proof.roster())::idOf);
    Reading page = ask(queries, question, after, ReadOptions.RECENT.citing(file.proof().hash()));
    if (confirmWait != null) {
      requireConfirmed(evidenceIn(page), confirmWait);
    }
    return page;
  }

  private void requireConfirmed(Evidence page, Duration wait) throws IOException {
    ProofFile one = new ProofFile(file.proof(), List.of(page.attested()));
    ConfirmationReply reply = hub.confirm(one, wait, false);
    try {
      if (checker.check(reply.addTo(one)).orThrow().lacksConfirmation()) {
        throw new Unconfirmed(
            "Nothing was written, since no other hub confirmed the answer. "
                + Objects.requireNonNullElse(reply.reason(), "Ask another hub."));
      }
    } catch (MalformedException e) {
      throw ProvedRows.falseAnswer(String.valueOf(e.getMessage()));
    }
  }

  private static Reading ask(
      AskedQueries queries, Question question, @Nullable Place after, ReadOptions options)
      throws IOException {
    try {
      return queries.ask(question, after, options);
    } catch (MalformedException e) {
      throw new IOException(
          "The hub's answer will not do: " + e.getMessage() + ". Ask another hub.", e);
    }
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
