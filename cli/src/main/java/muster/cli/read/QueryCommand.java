package muster.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import muster.api.Words;
import muster.api.print.AnswerLabel;
import muster.api.print.PageSource;
import muster.api.print.RowBuffer;
import muster.api.print.WholeAnswer;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.source.Exports;
import muster.cli.source.Hubs;
import muster.cli.source.ProofFiles;
import muster.cli.source.Replaceable;
import muster.client.decision.Decision;
import muster.client.read.ApiException;
import muster.client.read.ChangeFilter;
import muster.client.read.Evidence;
import muster.client.read.FeedCursor;
import muster.client.read.HubClient;
import muster.client.read.KeyDoubt;
import muster.client.read.LabelledCsv;
import muster.client.read.ProtectedJson;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.UnitListing;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.merge.Page;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster query}. */
@Command(
    name = "query",
    description = "Read merged values, or the records behind them, with the copy's label.")
public final class QueryCommand implements Callable<Integer> {
  private record Begun(Question question, Reading first) {}

  @Parameters(
      paramLabel = "HUB",
      arity = "1..*",
      description = {
        Hubs.DESCRIPTION,
        Exports.OR_EXPORTS,
        "Or a unit's folder, to read its mirror."
      })
  private List<Path> sources;

  @Option(
      names = "--trust",
      paramLabel = "TRUST",
      description = "For exports: a trust.json, or the cluster id, that they must be of.")
  private @Nullable String trusted;

  @Mixin private SubjectOptions subject;

  @Option(names = "--blobs", description = "Include each blob, and not only its hash.")
  private boolean blobs;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "Also write a proof that covers the answer.")
  private @Nullable Path file;

  @Option(names = "--one-hub", description = "With -o: ask no other hub to confirm the answer.")
  private boolean oneHub;

  @Option(
      names = "--short",
      description =
          "With -o: write a short proof. Over a network, that is the default for a large cluster.")
  private boolean shortProof;

  @Option(names = "--full", description = "With -o: write the full proof, with every unit's head.")
  private boolean fullProof;

  @Mixin private CurrencyOptions currency;
  @Mixin private FollowOptions following;
  @Mixin private FormatOptions format;
  @Mixin private ReaderOption reader;
  @Mixin private Output output;

  private final ProvedPages proved = new ProvedPages();
  private boolean toldOfSealed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!following.wanted() && !subject.contestedOfEveryKind()) {
      subject.subject(file != null);
    }
    Replaceable.PROOF.require(file);
    if (sources.size() == 1 && MirrorQuery.suits(sources.getFirst())) {
      return readMirror();
    }
    ReadOptions options = currency.toReadOptions(sources, output);
    if (shortProof && (file == null || oneHub || fullProof || options.at() != null)) {
      throw CommandFailure.badInput(
          "--short needs -o, and goes with none of --one-hub, --full and --at.",
          "Several hubs sign that a short proof is current.");
    }
    FormatOptions.Start printing = format.printer(output);
    Exports exports = Exports.among(sources, output);
    if (exports != null) {
      return readExports(exports, options, printing);
    }
    if (trusted != null) {
      throw CommandFailure.badInput(
          "--trust is for exports.",
          "To check a hub's answer, write it with -o and run `muster verify`.");
    }
    Path hub = sources.getFirst();
    try {
      return following.wanted()
          ? follow(hub, options, printing)
          : Hubs.use(
              hub,
              client ->
                  exitCode(
                      client,
                      read(
                          ProofFiles.startingFrom(file, client),
                          file == null ? options : forFile(options, client),
                          printing),
                      options));
    } catch (MalformedException e) {
      throw CommandFailure.failed(
          "The hub's answer is wrong: " + e.getMessage() + ".", "Ask another hub.");
    }
  }

  private int readMirror() throws IOException {
    if (following.wanted()
        || subject.contestedOfEveryKind()
        || currency.isSet()
        || reader.key() != null
        || blobs
        || oneHub
        || fullProof
        || trusted != null) {
      throw MirrorQuery.refusal();
    }
    var _ = format.printer(output);
    return new MirrorQuery(sources.getFirst(), format, output).print(subject.subject(false), file);
  }

  private int readExports(Exports exports, ReadOptions options, FormatOptions.Start printing)
      throws IOException {
    if (file != null || following.wanted() || options.fresh() != null || options.maxAge() != null) {
      throw CommandFailure.badInput(
          "An export is not current and signs nothing, so it takes no -o, --fresh or --max-age, and cannot be followed.",
          "Leave that out. --at reads at the frontier of a proof that you have.");
    }
    return exports.readAbout(
        subject.contestedOfEveryKind() ? null : subject.subject(false),
        trusted == null ? null : VerifyCommand.trust(trusted).cluster(),
        options.at(),
        reads -> {
          reads.readAs(reader.key());
          List<Question.Subject> subjects =
              subject.contestedOfEveryKind()
                  ? reads.kinds().stream()
                      .<Question.Subject>map(kind -> new Question.ContestedKeys(kind, ""))
                      .toList()
                  : List.of(subject.subject(false));
          PageSource source = (next, _) -> reads.query(next);
          Begun opening =
              subject.contestedOfEveryKind() ? null : begin(source, subjects.getFirst(), options);
          Reading first = opening == null ? reads.label() : opening.first();
          AnswerLabel label =
              new AnswerLabel(first, subjects.isEmpty() ? null : subjects.getFirst());
          AnswerPrinter printer = printing.with(label);
          for (Question.Subject about : subjects) {
            Begun begun = opening != null ? opening : begin(source, about, options);
            print(source, begun.question(), begun.first(), label, printer);
          }
          if (foundNothing(first)) {
            warnUnlessKnown(reads.kinds());
          }
          printer.finish();
          return ReadingText.exitCode(first);
        });
  }

  private ReadOptions forFile(ReadOptions options, HubClient client) {
    return (shortProof || mayBeShort(options, client) ? options : options.withProof())
        .withConfirmable(!oneHub);
  }

  /** Decisions and cut-offs are checked against the whole roster, which only a full proof has. */
  private boolean mayBeShort(ReadOptions options, HubClient client) {
    return client.isRemote()
        && !subject.listsUnit()
        && !(fullProof || oneHub || options.at() != null || Decision.KIND.equals(subject.kind()));
  }

  /** With no place to go on from, it prints the answer, and goes on from that answer's frontier. */
  private int follow(Path hub, ReadOptions options, FormatOptions.Start printing)
      throws IOException, InterruptedException {
    if (file != null || options.at() != null || format.isSet()) {
      throw CommandFailure.badInput(
          "Changes cannot be combined with -o, --at or --format.",
          "Leave that out; --json prints each page as a line.");
    }
    ChangeFilter filter = subject.filter(blobs);
    FeedCursor start = following.start();
    if (start == null && !subject.isEmpty()) {
      Evidence signed =
          Hubs.use(hub, client -> read(client, options.withProof(), printing)).evidence();
      if (signed == null) {
        return Exit.NOT_YET;
      }
      start = FollowOptions.cursorAt(Evidence.toFile(List.of(signed)));
    }
    return new ChangeFollower(hub, reader.key(), filter, subject.from(), following, output)
        .run(start, options);
  }

  /** Prints the whole answer, and returns the page whose label it has. */
  private Reading read(HubClient client, ReadOptions options, FormatOptions.Start printing)
      throws IOException {
    client.readAs(reader.key());
    if (!subject.contestedOfEveryKind()) {
      Begun begun = begin(client::query, subject.subject(file != null), options);
      Question question = begun.question();
      Reading first = begun.first();
      Reading copied = copyCsvOfHub(client, question, first);
      if (copied != null) {
        return copied;
      }
      AnswerLabel label = new AnswerLabel(first, question.subject());
      AnswerPrinter printer = printing.with(label);
      print(client::query, question, first, label, printer);
      printer.finish();
      if (first.evidence() != null && foundNothing(first)) {
        warnUnlessKnown(client.allKinds(client.kinds(null, ReadOptions.RECENT)));
      }
      if (file != null && first.evidence() != null) {
        ReadOptions same = atProofOf(first.evidence(), options);
        for (Question doubts : question.behind(label.reading().doubts())) {
          keepEvidence(first, client.query(doubts, same));
        }
      }
      return first;
    }
    Reading first = client.prove(options);
    AnswerLabel label = new AnswerLabel(first);
    AnswerPrinter printer = printing.with(label);
    if (first.evidence() != null) {
      keepEvidence(first, first);
      ReadOptions cited = ReadOptions.RECENT.citing(Hash.fromHex(first.evidence().proofHash()));
      ReadOptions same = atProofOf(first.evidence(), options);
      for (String kind : client.allKinds(client.kinds(null, cited))) {
        Begun begun = begin(client::query, new Question.ContestedKeys(kind, ""), same);
        print(client::query, begun.question(), begun.first(), label, printer);
      }
    }
    printer.finish();
    return first;
  }

  /**
   * Contested keys are asked for whole if the hub can give that, which spares a request for each.
   */
  private Begun begin(PageSource hub, Question.Subject about, ReadOptions options)
      throws IOException {
    if (file == null && about instanceof Question.ContestedKeys keys) {
      try {
        return begin(hub, keys.whole(), options);
      } catch (ApiException e) {
        e.rethrowUnless(HttpURLConnection.HTTP_BAD_REQUEST);
      }
    }
    return new Begun(question(about), hub.query(question(about), options));
  }

  private boolean foundNothing(Reading first) {
    return subject.kind() != null
        && first.results().isEmpty()
        && first.cursor() == null
        && first.summary() == null;
  }

  /** It is no error, since a script may wait for a kind's first record. */
  private void warnUnlessKnown(List<String> kinds) {
    String kind = Objects.requireNonNull(subject.kind());
    if (!kinds.contains(kind)) {
      output.progress(
          "warning: No record has the kind %s.%s"
              .formatted(
                  KeyDoubt.spelt(kind),
                  kinds.isEmpty() ? "" : " There are: " + Words.some(kinds) + "."));
    }
  }

  /**
   * A long table is half the size of its pages, and a hub's code is warm. Null if the hub was not
   * asked or did not send it all, and then nothing has been printed.
   */
  private @Nullable Reading copyCsvOfHub(HubClient client, Question question, Reading first)
      throws IOException {
    boolean needsPages = reader.key() != null || file != null || subject.listsUnit();
    if (!format.isCsv()
        || needsPages
        || first.cursor() == null
        || !first.complete()
        || first.evidence() == null) {
      return null;
    }
    try (RowBuffer whole = new RowBuffer()) {
      LabelledCsv.Preface preface;
      try (LabelledCsv table = client.csv(question, Hash.fromHex(first.evidence().proofHash()))) {
        preface = table.preface();
        table.csv().transferTo(whole);
      } catch (IOException _) {
        return null;
      }
      new InputStreamReader(whole.fromStart(), UTF_8).transferTo(output.out());
      preface.notes().forEach(output::progress);
      ReadingText.lines(preface.label()).forEach(output::progress);
      return preface.label();
    }
  }

  /** A current proof may have the same hash as a past one, and would give its own label. */
  private static ReadOptions atProofOf(Evidence first, ReadOptions options) {
    return options.at() == null
        ? ReadOptions.RECENT.citing(Hash.fromHex(first.proofHash()))
        : ReadOptions.RECENT.at(options.at());
  }

  private Question question(Question.Subject about) {
    // A decision's own proof is its blob, and an auditor's file must carry it.
    boolean withBlobs = blobs || (file != null && Decision.KIND.equals(subject.kind()));
    Question question = new Question(about, Page.MAX_LIMIT, withBlobs, true, null);
    return file == null ? question : question.withChecks();
  }

  private void print(
      PageSource source, Question question, Reading first, AnswerLabel label, AnswerPrinter printer)
      throws IOException {
    UnitListing listing =
        !subject.listsUnit() || first.evidence() == null ? null : new UnitListing(first.evidence());
    try (WholeAnswer answer = new WholeAnswer(source, question, first)) {
      for (Reading page = answer.nextPage(); page != null; page = answer.nextPage()) {
        keepEvidence(first, page);
        label.add(page);
        if (listing != null) {
          listing.add(Objects.requireNonNull(page.evidence()));
        }
        for (JsonNode listed : page.results()) {
          if (subject.endsBefore(listed)) {
            return;
          }
          JsonNode result = answer.filledIn(listed, page);
          // A hub lists as contested the protected reports that turn out to agree.
          if (!subject.onlyContested()
              || result.path("contested").asBoolean()
              || !ProtectedJson.isProtected(result)) {
            printer.print(result);
          }
          if (!toldOfSealed && ProtectedJson.staysSealed(result)) {
            toldOfSealed = true;
            output.progress(
                "warning: Some values are sealed. "
                    + (reader.key() == null
                        ? "Open them with --reader DIR."
                        : "That key is not among their readers on this roster."));
          }
        }
      }
    }
    if (listing != null) {
      listing.requireWhole();
    }
  }

  /** Writes the proof file first, if one is wanted. */
  private int exitCode(HubClient client, Reading first, ReadOptions options) throws IOException {
    if (file == null) {
      return ReadingText.exitCode(first);
    }
    if (shortProof) {
      return proved.writeShort(client, file, options, output);
    }
    if (mayBeShort(options, client) && proved.writeShortIfLess(client, file, options, output)) {
      return ReadingText.exitCode(first);
    }
    proved.fetchProof(client);
    if (!oneHub && proved.canBeConfirmed()) {
      return proved.writeConfirmed(client, file, options, output)
          ? ReadingText.exitCode(first)
          : Exit.NOT_YET;
    }
    proved.writeUnconfirmed(file, output);
    if (proved.isProvisional() && !first.provisional()) {
      output.progress(
          "warning: The proof stopped being current before the last page was read, so "
              + file
              + " is provisional. Ask again with --fresh, or narrow the query.");
      return Exit.NOT_YET;
    }
    return ReadingText.exitCode(first);
  }

  private void keepEvidence(Reading first, Reading page) {
    if (first.evidence() == null) {
      return;
    }
    Evidence signed = page.evidence();
    // Another hub may go on at the same frontier, but a file holds the word of one.
    if (signed == null
        || !(file == null
            ? page.root().equals(first.root())
            : signed.proofHash().equals(first.evidence().proofHash()))) {
      throw CommandFailure.failed(
          "The hub failed or withdrew its proof part-way through the answer.",
          "Ask again, or ask another hub.");
    }
    if (file != null) {
      proved.add(page);
    }
  }
}
