package muster.cli.read;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import muster.cli.CommandFailure;
import muster.cli.Exit;
import muster.cli.Output;
import muster.client.decision.Decision;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.UnitListing;
import muster.proof.codec.MalformedException;
import muster.proof.log.RecordId;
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
  /** A proof file is put together in memory. */
  private static final long MAX_PROVED_ANSWER_BYTES = 64 << 20;

  @Parameters(paramLabel = "HUB", description = Hubs.DESCRIPTION)
  private Path hub;

  @Option(names = "--kind", paramLabel = "K", description = "The kind of record.")
  private @Nullable String kind;

  @Option(names = "--key", paramLabel = "KEY", description = "Only this key.")
  private @Nullable String key;

  @Option(names = "--prefix", paramLabel = "P", description = "Only keys that start with P.")
  private @Nullable String prefix;

  @Option(names = "--history", description = "List the records behind the values.")
  private boolean history;

  @Option(
      names = "--candidate",
      paramLabel = "ID",
      description = "With --key: only this candidate of a set value.")
  private @Nullable String candidate;

  @Option(names = "--unit", paramLabel = "NAME", description = "List one unit's records in order.")
  private @Nullable String unit;

  @Option(names = "--from", paramLabel = "SEQ", description = "With --unit: the first position.")
  private @Nullable Long from;

  @Option(names = "--blobs", description = "Include each blob, and not only its hash.")
  private boolean blobs;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "Also write a proof that covers the answer.")
  private @Nullable Path file;

  @Mixin private CurrencyOptions currency;
  @Mixin private FormatOptions format;
  @Mixin private Output output;

  private final List<Evidence> evidence = new ArrayList<>();
  private long evidenceBytes;
  private boolean fileIsProvisional;

  @Override
  public Integer call() throws IOException {
    // A decision's own proof is its blob, and an auditor's file must carry it.
    boolean withBlobs = blobs || (file != null && Decision.KIND.equals(kind));
    Question question = new Question(subject(), Page.MAX_LIMIT, withBlobs, true, null);
    ReadOptions options = currency.toReadOptions();
    FormatOptions.Start printing = format.printer(output);
    try {
      return Hubs.use(
          hub,
          client -> read(client, question, file == null ? options : options.withProof(), printing));
    } catch (MalformedException e) {
      throw CommandFailure.failed(
          "The hub's answer is wrong: " + e.getMessage() + ".", "Ask another hub.");
    }
  }

  private int read(
      HubClient client, Question question, ReadOptions options, FormatOptions.Start printing)
      throws IOException {
    Reading first = client.query(question, options);
    UnitListing listing =
        unit == null || first.evidence() == null ? null : new UnitListing(first.evidence());
    AnswerPrinter printer = printing.with(first);
    for (Reading page = first; ; ) {
      keepEvidence(first, page);
      if (listing != null) {
        listing.add(Objects.requireNonNull(page.evidence()));
      }
      for (JsonNode result : page.results()) {
        OmittedCandidates.fill(result, page, client, question.blobs());
        printer.print(result);
      }
      if (page.cursor() == null) {
        break;
      }
      page = client.query(question.withCursor(page.cursor()), ReadOptions.RECENT);
    }
    if (listing != null) {
      listing.requireWhole();
    }
    printer.finish();
    if (file != null) {
      ProofFiles.writeIfAny(file, evidence, output);
    }
    if (fileIsProvisional && !first.provisional()) {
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
    if (signed == null) {
      throw CommandFailure.failed(
          "The hub withdrew its proof part-way through the answer.",
          "Ask again, or ask another hub.");
    }
    if (file != null) {
      evidence.add(signed);
      fileIsProvisional |= page.provisional();
      evidenceBytes += signed.answer() == null ? 0 : signed.answer().length;
      if (evidenceBytes > MAX_PROVED_ANSWER_BYTES) {
        throw CommandFailure.failed(
            "The answer is over 64 MiB, too long for one proof file.",
            "Narrow it with --key, --prefix or --from, or leave out -o.");
      }
    }
  }

  private Question.Subject subject() {
    if (candidate != null) {
      if (kind == null
          || key == null
          || prefix != null
          || history
          || unit != null
          || from != null
          || file != null) {
        throw CommandFailure.badInput(
            "--candidate goes with --kind and --key alone.",
            "For a proof of the record, use --history.");
      }
      try {
        return new Question.OneCandidate(kind, key, RecordId.parse(candidate));
      } catch (MalformedException e) {
        throw CommandFailure.badInput("Bad --candidate: " + e.getMessage() + ".", "");
      }
    }
    if (kind != null && unit == null && from == null && (key == null || prefix == null)) {
      String text = key != null ? key : Objects.requireNonNullElse(prefix, "");
      return new Question.Keyed(kind, text, key != null, history);
    }
    if (unit != null && kind == null && key == null && prefix == null && !history) {
      return new Question.UnitFrom(unit, Objects.requireNonNullElse(from, 0L));
    }
    throw CommandFailure.badInput(
        "These options do not make one query.",
        "Use --kind K [--key KEY | --prefix P] [--history], or --unit NAME [--from SEQ].");
  }
}
