package muster.cli.read;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import muster.api.print.QuestionText;
import muster.api.secret.RecordOpener;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Output;
import muster.cli.source.Exports;
import muster.cli.source.Hubs;
import muster.cli.source.ProofFiles;
import muster.client.read.AuditedHub;
import muster.client.read.HubClient;
import muster.client.read.OnlineAudit;
import muster.depot.audit.AuditedCopy;
import muster.depot.audit.DecisionAudit;
import muster.hub.read.KeyReader;
import muster.io.disk.TemporaryScratch;
import muster.io.transfer.ExportChain;
import muster.proof.check.Checker;
import muster.proof.check.Trust;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.SigningKey;
import muster.proof.merge.Filter;
import muster.proof.roster.Roster;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster audit}. */
@Command(
    name = "audit",
    description = "Check every decision of a period, and say whether each override held.")
public final class AuditCommand implements Callable<Integer> {
  /** Each full proof that the checker remembers lists every unit. */
  private static final int KEPT_PROOFS = 8;

  @Parameters(
      paramLabel = "HUB",
      arity = "1..*",
      description = {Hubs.DESCRIPTION, Exports.OR_EXPORTS})
  private List<Path> sources;

  @Option(names = "--decisions", required = true, description = "What to audit.")
  @SuppressWarnings("UnusedVariable") // Nothing else can be audited by period.
  private boolean decisions;

  @Option(
      names = "--trust",
      required = true,
      paramLabel = "TRUST",
      description = "A trust.json, or the cluster id itself.")
  private String trusted;

  @Option(
      names = "--after",
      paramLabel = "WHEN",
      description = "Only decisions from this time on, or no older than this, such as 7d.")
  private @Nullable String after;

  @Option(
      names = "--before",
      paramLabel = "WHEN",
      description = "Only decisions before this time, or older than this.")
  private @Nullable String before;

  @Option(
      names = "--at",
      paramLabel = "PROOFFILE",
      description = "With exports: a complete proof, which shows that they leave nothing out.")
  private @Nullable Path at;

  @Option(
      names = "--from-records",
      description =
          "Find the decisions among all the records, and take no hub's word for the list.")
  private boolean fromRecords;

  @Option(
      names = "--no-review",
      description = "Do not judge overrides again, which reads all the records.")
  private boolean noReview;

  @Mixin private ReaderOption reader;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Instant now = Instant.now();
    Filter period = period(now);
    Trust trust = VerifyCommand.trust(trusted);
    SigningKey key = reader.key();
    Checker checker = new Checker(trust.cluster(), Stream::parallel, KEPT_PROOFS);
    Exports exports = Exports.among(sources, output);
    if (exports == null && at != null) {
      throw CommandFailure.badInput(
          "--at goes with exports.", "Leave it out, since a hub gives a proof of its own.");
    }
    HubClient hub = exports == null ? Hubs.open(sources.getFirst()) : null;
    AuditReport report = new AuditReport(output, period, now, !noReview);
    try {
      if (hub != null) {
        auditHub(hub, trust, checker, hub.opener(key), report);
      } else if (exports != null) {
        auditExports(exports, trust, checker, key, report);
      }
    } catch (MalformedException e) {
      report.fail(String.valueOf(e.getMessage()));
    } catch (IOException | UncheckedIOException e) {
      report.couldNotCheck(String.valueOf(e.getMessage()));
    } catch (OutOfMemoryError _) {
      report.giveUp(VerifyCommand.OUT_OF_MEMORY);
    }
    return report.finish();
  }

  private Filter period(Instant now) {
    try {
      return new QuestionText(List.of(), after, before, null).filter(now.toEpochMilli());
    } catch (MalformedException e) {
      throw CommandFailure.badInput(e.getMessage() + ".", "Nothing was checked.");
    }
  }

  private void auditHub(
      HubClient hub, Trust trust, Checker checker, RecordOpener opener, AuditReport report)
      throws IOException {
    Verdict.Valid proof = new OnlineAudit(hub, output::progress).challenge(checker, trust, true);
    if (proof == null) {
      throw new IOException("the hub signs nothing just now, so ask another");
    }
    try (AuditedHub source = hub.auditSource()) {
      AuditedCopy copy = AuditedCopy.at(proof, source);
      DecisionAudit audit = begin(copy, checker, opener, report);
      report.about(proof.hub().name(), copy, audit.totals());
      // No other hub would confirm what a hub that is cut off says.
      if (fromRecords || copy.asOfMillis() == null) {
        audit.checkFromLogs();
      } else {
        audit.checkAt(hub, trust);
      }
      review(audit, report);
    }
  }

  private void auditExports(
      Exports exports, Trust trust, Checker checker, @Nullable SigningKey key, AuditReport report)
      throws IOException {
    Verdict.Valid proof = at == null ? null : trust.require(checker.check(ProofFiles.read(at)));
    try (ExportChain chain =
        proof == null ? exports.check(trust.cluster()) : ExportAudit.open(exports, proof)) {
      Holdings held = chain.holdings(chain.roster());
      List<Roster> rosters =
          Stream.concat(Stream.of(held.roster()), held.rosterBranches().stream()).toList();
      AuditedCopy copy =
          proof == null
              ? new AuditedCopy(held.frontier(), rosters, null, new ExportAudit(chain))
              : AuditedCopy.at(proof, new ExportAudit(chain));
      DecisionAudit audit = begin(copy, checker, KeyReader.ofExport(held).opener(key), report);
      report.about(null, copy, audit.totals());
      audit.checkFromLogs();
      review(audit, report);
    }
  }

  private static DecisionAudit begin(
      AuditedCopy copy, Checker checker, RecordOpener opener, AuditReport report) {
    return new DecisionAudit(
        copy, report.period(), checker, opener, TemporaryScratch.inTemporaryFolder(), report);
  }

  private void review(DecisionAudit audit, AuditReport report) throws IOException {
    report.listedAll();
    if (!noReview) {
      audit.reviewOverrides();
    }
  }
}
