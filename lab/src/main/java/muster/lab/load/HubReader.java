package muster.lab.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import muster.client.read.ApiAccess;
import muster.client.read.Availability;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.lab.history.AnswerDigest;
import muster.lab.history.HistoryChecker;
import muster.lab.history.Read;
import muster.lab.load.EvidenceChecker.Checked;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.merge.Answer;
import muster.proof.merge.Result;
import org.jspecify.annotations.Nullable;

/** Asks one hub, times the reply, and has its evidence checked. */
final class HubReader {
  private static final Duration SILENCE_LIMIT = Duration.ofSeconds(20);
  private static final int MAX_PAGES = 1_000;

  /**
   * One request and what came of it.
   *
   * @param checked the first page's evidence, if it passed
   */
  record Attempt(
      long askedMillis,
      long doneMicros,
      Read.Reply reply,
      @Nullable Checked checked,
      List<Result> results) {

    boolean complete() {
      return reply instanceof Read.Answered answered && answered.label() == Read.Label.COMPLETE;
    }

    /** Whether the hub answered honestly as far as can be told, so that asking again may help. */
    boolean provisional() {
      return !complete() && (checked != null || reply instanceof Read.Unproved);
    }

    Attempt rejected(String why) {
      return new Attempt(askedMillis, doneMicros, new Read.Rejected(why), null, List.of());
    }
  }

  private record Kept(FileTime accessWritten, HubClient client) {}

  private final int hub;
  private final Path folder;
  private final Script script;
  private final RunClock clock;
  private final EvidenceChecker desk;
  private final Recorder recorder;
  private volatile @Nullable Kept kept;

  HubReader(
      int hub,
      Path folder,
      Script script,
      RunClock clock,
      EvidenceChecker desk,
      Recorder recorder) {
    this.hub = hub;
    this.folder = folder;
    this.script = script;
    this.clock = clock;
    this.desk = desk;
    this.recorder = recorder;
  }

  /** Reads {@code api.json} each time, since it changes whenever the hub starts. */
  HubClient client() throws IOException {
    return new HubClient(ApiAccess.read(folder), SILENCE_LIMIT);
  }

  /** Queries share a client, as those of a program would, until {@code api.json} is written. */
  private HubClient queryClient() throws IOException {
    FileTime written = Files.getLastModifiedTime(folder.resolve(ApiAccess.FILE_NAME));
    Kept last = kept;
    if (last == null || !last.accessWritten().equals(written)) {
      last = new Kept(written, client());
      kept = last;
    }
    return last.client();
  }

  /**
   * Makes two reads that count for nothing. Like the units, readers are connected by time zero, so
   * that no timed read pays for loading this JVM's HTTP client and checker.
   */
  void connect() throws InterruptedException {
    ask(null, ReadOptions.RECENT);
    ask(Question.ofKey("none", "none").canonicalOnly(), ReadOptions.RECENT);
  }

  /** Asks for every page of an answer or, with no question, for a proof alone. */
  Attempt ask(@Nullable Question question, ReadOptions options) throws InterruptedException {
    long askedMillis = clock.nowMillis();
    try {
      // A new client holds no proof, and so fetches a whole one.
      HubClient client = question == null ? client() : queryClient();
      List<Reading> pages =
          question == null ? List.of(client.prove(options)) : pages(client, question, options);
      Attempt unproved =
          new Attempt(askedMillis, clock.nowMicros(), new Read.Unproved(), null, List.of());
      try {
        return check(client, pages, options, unproved);
      } catch (MalformedException e) {
        return unproved.rejected(String.valueOf(e.getMessage()));
      }
    } catch (IOException e) {
      Read.Failed failed = new Read.Failed(String.valueOf(e.getMessage()));
      return new Attempt(askedMillis, clock.nowMicros(), failed, null, List.of());
    }
  }

  /** Has the hub sample one stripe of its own choice. */
  Attempt sample() {
    long askedMillis = clock.nowMillis();
    Read.Reply reply;
    try {
      List<Availability.Stripe> stripes = client().sample(null, 1).stripes();
      reply = stripes.isEmpty() ? new Read.Unproved() : sampled(stripes.getFirst());
    } catch (IOException e) {
      reply = new Read.Failed(String.valueOf(e.getMessage()));
    }
    return new Attempt(askedMillis, clock.nowMicros(), reply, null, List.of());
  }

  private static Read.Sampled sampled(Availability.Stripe stripe) {
    return new Read.Sampled(
        Read.Verdict.valueOf(stripe.verdict().toUpperCase(Locale.ROOT)),
        stripe.unit().startsWith("u") ? Integer.parseInt(stripe.unit().substring(1)) : -1,
        Math.toIntExact(stripe.to()),
        stripe.stripeBytes(),
        Math.toIntExact(stripe.sampleBytes()));
  }

  private static List<Reading> pages(HubClient client, Question question, ReadOptions options)
      throws IOException {
    List<Reading> pages = new ArrayList<>(List.of(client.query(question, options)));
    for (String cursor = pages.getLast().cursor();
        cursor != null;
        cursor = pages.getLast().cursor()) {
      if (pages.size() == MAX_PAGES) {
        throw new IOException("the answer has over " + MAX_PAGES + " pages");
      }
      pages.add(client.query(question.withCursor(cursor), options));
    }
    return pages;
  }

  private Attempt check(HubClient client, List<Reading> pages, ReadOptions options, Attempt timed)
      throws IOException, InterruptedException {
    List<Checked> checked = new ArrayList<>();
    List<Result> results = new ArrayList<>();
    for (Reading page : pages) {
      Evidence evidence = page.evidence();
      if (evidence == null) {
        MalformedException.require(page.provisional(), "the answer came with no evidence");
        return timed;
      }
      checked.add(desk.check(client, evidence, options.challenge()));
      requireConsistent(page, checked.getLast().verdict(), pages.getFirst(), options);
      if (checked.getLast().read().attestation().hasQuery()) {
        results.addAll(Answer.decode(checked.getLast().read().answer().toArray()).results());
      }
    }
    Checked first = checked.getFirst();
    Read.Label label = Read.Label.valueOf(first.verdict().label().name());
    boolean complete = label == Read.Label.COMPLETE;
    Read.Answered answered =
        new Read.Answered(
            label,
            first.proofId(),
            complete ? first.verdict().ageMillis() : 0,
            complete ? asOfMillis(timed.askedMillis(), first.verdict(), options) : 0,
            results.isEmpty() && !first.read().attestation().hasQuery()
                ? 0
                : AnswerDigest.of(results));
    return new Attempt(timed.askedMillis(), timed.doneMicros(), answered, first, results);
  }

  private void requireConsistent(
      Reading page, Verdict.Valid signed, Reading first, ReadOptions asked) {
    MalformedException.require(signed.hub().id() == hub, "another hub signed the answer");
    MalformedException.require(
        page.status().equalsIgnoreCase(signed.label().name())
            && page.root().equals(signed.frontier().root().hex()),
        "the answer's label or root is not the one that the hub signed");
    MalformedException.require(
        page.root().equals(first.root())
            && (asked.at() == null || asked.at().equals(signed.frontier())),
        "the answer is at another frontier than the one asked for");
  }

  /**
   * An honest hub is held to its word, by the reader's clock. A liar's word is worth nothing, so it
   * is held to what the checker says: the challenge, or else the witnesses' clocks if none is off.
   */
  private long asOfMillis(long askedMillis, Verdict.Valid verdict, ReadOptions options) {
    long claimedMillis = askedMillis - (options.fresh() == null ? verdict.ageMillis() : 0);
    if (options.challenge() != null
        || !script.conditions().mayLie(hub, askedMillis, clock.nowMillis())) {
      return claimedMillis;
    }
    Long witnessedMillis = verdict.currency().asOfMillis();
    boolean clocksOff =
        script.timeline().during(0, clock.nowMillis()).stream()
            .anyMatch(
                world -> world.hubs().stream().anyMatch(each -> each.clockOffsetMillis() != 0));
    if (witnessedMillis == null || clocksOff) {
      return -1;
    }
    long sinceStartMillis = witnessedMillis - clock.start().toEpochMilli();
    return Math.min(claimedMillis, sinceStartMillis - HistoryChecker.CLOCK_TOLERANCE_MILLIS);
  }

  void note(Read.Purpose purpose, Read.Subject subject, long dueMillis, Attempt attempt) {
    long tookMicros = Math.max(0, attempt.doneMicros() - dueMillis * 1_000);
    recorder.add(
        new Read(
            purpose, hub, subject, dueMillis, attempt.askedMillis(), tookMicros, attempt.reply()));
  }
}
