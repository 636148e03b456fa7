package muster.cli.read;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import muster.api.Words;
import muster.api.secret.RecordOpener;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.source.Exports;
import muster.cli.source.Hubs;
import muster.cli.source.ProofFiles;
import muster.cli.source.ShortProofFiles;
import muster.cli.transfer.ExportVerification;
import muster.client.decision.FileAnswers;
import muster.client.decision.FileDecisions;
import muster.client.input.NewFile;
import muster.client.input.RefusedException;
import muster.client.read.Names;
import muster.client.read.OnlineAudit;
import muster.io.disk.TemporaryScratch;
import muster.io.folder.TrustFile;
import muster.io.transfer.ExportChain;
import muster.proof.audit.Audit;
import muster.proof.audit.AuditSource;
import muster.proof.check.Checker;
import muster.proof.check.ShortVerdict;
import muster.proof.check.Trust;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Label;
import muster.proof.file.ProofFile;
import muster.proof.file.ProvedAnswers;
import muster.proof.file.ShortProof;
import muster.proof.log.Frontier;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster verify}. */
@Command(
    name = "verify",
    description =
        "Check a proof and any decisions in it, or an export. Offline unless --audit names a hub.")
public final class VerifyCommand implements Callable<Integer> {
  static final String OUT_OF_MEMORY =
      "Java ran out of memory, so give it more with MUSTER_JAVA_OPTIONS=-Xmx4g";

  /** The verdicts on the file and on any reply to a challenge. */
  private record Audited(Verdict.Valid file, Verdict.@Nullable Valid reply) {}

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = {"What `prove -o` or `query -o` wrote.", Exports.OR_EXPORTS})
  private List<Path> paths;

  @Option(
      names = "--trust",
      required = true,
      paramLabel = "TRUST",
      description = "A trust.json, or the cluster id itself.")
  private String trusted;

  @Option(
      names = "--pin",
      description =
          "If all holds, write this roster into trust.json, which then refuses older ones.")
  private boolean pin;

  @Option(
      names = "--max-age",
      paramLabel = "D",
      description = "Fail unless the proof is current as of D ago, by its witnesses' clocks.")
  private @Nullable Duration maxAge;

  @Option(
      names = "--audit",
      paramLabel = "HUB",
      description = {
        "Challenge this hub with a nonce, and ask it for records at random.",
        "Or take them from an export, or a folder of them. Repeat it for a chain."
      })
  private List<Path> audits = new ArrayList<>();

  @Option(
      names = "--full",
      description = "With --audit: get every record and recompute the answer.")
  private boolean full;

  @Option(
      names = "--since",
      paramLabel = "PROOFFILE",
      description =
          "With --full: skip the records of a proof that passed a full audit before, unless an answer rests on them.")
  private @Nullable Path since;

  @Option(
      names = "--keys",
      paramLabel = "HUB",
      description =
          "Open protected records with their keys from this hub or export (default: that of --audit).")
  private List<Path> keys = new ArrayList<>();

  @Mixin private ReaderOption reader;
  @Mixin private Output output;

  private @Nullable Path hub;
  private @Nullable Exports archive;
  private RecordOpener opener = RecordOpener.NONE;

  @Override
  public Integer call() throws IOException {
    Exports exports = Exports.among(paths, output);
    if (exports != null) {
      if (pin
          || maxAge != null
          || !audits.isEmpty()
          || full
          || (since != null && exports.files().size() > 1)) {
        throw CommandFailure.badInput(
            exports.files().getFirst()
                + " is an export or a change, and those options are for proofs.",
            "Give only --trust, and for one file any --since that it was made with.");
      }
      return ExportVerification.run(exports, trust(trusted).cluster(), since, output);
    }
    archive = Exports.among(audits, output);
    hub = archive != null || audits.isEmpty() ? null : audits.getFirst();
    if (pin && isClusterId(trusted)) {
      throw CommandFailure.badInput(
          "--pin needs a file to write to.", "Give --trust a trust.json.");
    }
    if ((full && audits.isEmpty()) || (since != null && !full)) {
      throw CommandFailure.badInput(
          "--full needs --audit, and --since needs --full.", "Add --audit HUB --full.");
    }
    Trust trust = trust(trusted);
    try (KeysToOpen source =
        new KeysToOpen(keys.isEmpty() ? audits : keys, trust.cluster(), reader.key(), output)) {
      opener = source.opener();
      return verifyAndPrint(trust);
    }
  }

  private int verifyAndPrint(Trust trust) throws IOException {
    Instant now = Instant.now();
    VerifyReport report = new VerifyReport(now, opener);
    try {
      int exitCode = verify(trust, report, now);
      print(report, true);
      return exitCode;
    } catch (MalformedException e) {
      report.fail(String.valueOf(e.getMessage()));
      print(report, false);
      return Exit.FAILED;
    } catch (CommandFailure | RefusedException e) {
      throw e;
    } catch (RuntimeException | VirtualMachineError e) {
      report.giveUp(e instanceof OutOfMemoryError ? OUT_OF_MEMORY : "the check failed with " + e);
      print(report, false);
      return Exit.NO_VERDICT;
    }
  }

  private static boolean isClusterId(String trusted) {
    return trusted.matches("\\p{XDigit}{64}");
  }

  static Trust trust(String trusted) throws IOException {
    if (!isClusterId(trusted)) {
      try {
        return TrustFile.readTrust(Path.of(trusted));
      } catch (AccessDeniedException e) {
        throw CommandFailure.badInput(
            "No permission to read " + trusted + ".", "Nothing was checked.");
      }
    }
    return new Trust(Hash.fromHex(trusted), null);
  }

  private int verify(Trust trust, VerifyReport report, Instant now) throws IOException {
    Path path = paths.getFirst();
    ProvedAnswers file;
    try (var in = ProofFiles.open(path)) {
      file = ProofFiles.readEither(path, in);
    } catch (NoSuchFileException e) {
      throw e;
    } catch (IOException e) {
      throw CommandFailure.badInput("Cannot read " + path + ": " + e + ".", "Nothing was checked.");
    }
    Checker checker = new Checker(trust.cluster(), Stream::parallel);
    Verdict.Valid offline =
        switch (file) {
          case ProofFile whole -> checkFull(whole, checker, trust, report);
          case ShortProof proof -> checkShort(proof, trust, report);
        };
    if (offline == null) {
      return report.checkedAll() ? Exit.DONE : Exit.NOT_YET;
    }
    FileAnswers answers = new FileAnswers(file, new Names(offline.roster()));
    FileDecisions decisions = new FileDecisions(answers, offline.rosters(), checker, opener);
    Frontier skipped = since == null ? Frontier.of(List.of()) : ProofFiles.frontierOf(since);
    Audited audited = new Audited(offline, null);
    try {
      if (archive != null) {
        report.archive(archive.files().size());
        try (ExportChain chain = ExportAudit.open(archive, offline)) {
          AuditSource source = new ExportAudit(chain);
          Verdict verdict =
              full
                  ? Audit.since(
                      offline,
                      file,
                      source,
                      TemporaryScratch.inTemporaryFolder(),
                      skipped,
                      decisions.proofs())
                  : Audit.spot(offline, source, Audit.DEFAULT_SAMPLES, new SecureRandom());
          audited = new Audited(verdict.orThrow(), null);
        }
      } else if (hub != null) {
        audited =
            Hubs.use(
                hub,
                client -> {
                  OnlineAudit auditor = new OnlineAudit(client, output::progress);
                  Verdict.Valid reply = auditor.challenge(checker, trust);
                  report.challenge(reply, offline);
                  return new Audited(
                      full
                          ? auditor.full(offline, file, skipped, decisions.proofs(), reply)
                          : auditor.spot(offline, reply),
                      reply);
                });
      }
    } catch (IOException e) {
      report.auditFailed(String.valueOf(e.getMessage()));
    } catch (OutOfMemoryError e) {
      report.auditFailed(OUT_OF_MEMORY);
    }
    Verdict.Valid valid = audited.file();
    report.audit(valid, answers);
    new DecisionReport(report, valid, now).add(decisions, answers.asksForDecisions());
    MalformedException.require(!decisions.anyFails(), "a decision in it does not hold");
    if (pin) {
      pin(rosterToPin(audited));
    }
    return valid.label() == Label.PROVISIONAL || !report.checkedAll() ? Exit.NOT_YET : Exit.DONE;
  }

  private Verdict.Valid checkFull(
      ProofFile file, Checker checker, Trust trust, VerifyReport report) {
    Verdict.Valid offline = trust.require(checker.check(file));
    report.claims(offline);
    if (offline.label() == Label.PROVISIONAL) {
      report.lastComplete(file.lastCompleteMillis());
    }
    report.roster(offline, trust);
    if (maxAge != null) {
      requireRecent(offline.currency().asOfMillis(), maxAge);
    }
    return offline;
  }

  /** Null unless it is to be audited, and its frontier has been found. The report is then whole. */
  private Verdict.@Nullable Valid checkShort(ShortProof proof, Trust trust, VerifyReport report) {
    if (pin) {
      throw CommandFailure.badInput(
          paths.getFirst() + " is a short proof, and --pin needs a full one.",
          "Get one with `muster prove HUB --fresh 5s -o FILE`.");
    }
    if (!audits.isEmpty()) {
      ShortProofFiles.requireSizes(proof, paths.getFirst());
    }
    ShortVerdict verdict = ShortVerdict.of(proof, trust);
    report.claims(verdict, trust);
    if (maxAge != null) {
      requireRecent(proof.claim().asOfMillis(), maxAge);
    }
    try {
      if (archive != null) {
        return ShortProofFiles.resolveIn(archive, proof, trust.cluster());
      } else if (hub != null) {
        return Hubs.use(hub, client -> ShortProofFiles.resolveAt(client, proof));
      }
    } catch (IOException e) {
      report.auditFailed(String.valueOf(e.getMessage()));
    }
    report.unaudited(verdict);
    return null;
  }

  /**
   * The latest that has been shown. A complete proof has the earlier pin in its frontier, so a pin
   * never moves back.
   */
  private Roster rosterToPin(Audited audited) {
    Verdict.Valid file = audited.file();
    Verdict.Valid newest = hub == null ? file : audited.reply();
    if (newest == null
        || !isInService(file, file)
        || !isInService(file, newest)
        || !isInService(newest, newest)) {
      throw CommandFailure.failed(
          "Nothing was pinned: --pin needs a complete proof from a hub in service, and any audited hub must be current.",
          "Get one with `muster prove HUB --fresh 5s -o FILE`.");
    }
    return newest.roster().hasPrefix(file.roster().entry()) ? newest.roster() : file.roster();
  }

  private static boolean isInService(Verdict.Valid proof, Verdict.Valid byRosterOf) {
    return proof.label() == Label.COMPLETE && !byRosterOf.hasRetired(proof.hub());
  }

  /** Others may read the same file, under this name or another. */
  private void pin(Roster roster) throws IOException {
    Path shared = Path.of(trusted).toRealPath();
    Set<PosixFilePermission> mode = Files.getPosixFilePermissions(shared);
    NewFile.write(shared, TrustFile.encode(Trust.pinning(roster)));
    Files.setPosixFilePermissions(shared, mode);
    output.progress(
        "Pinned " + Words.count(roster.size(), "roster record") + " in " + trusted + ".");
  }

  /** A time far ahead is as little use as one far behind: some clock is wrong. */
  private static void requireRecent(@Nullable Long asOfMillis, Duration limit) {
    if (asOfMillis == null) {
      throw new MalformedException(
          "it shows no time as of which it is current, as --max-age needs");
    }
    long nowMillis = System.currentTimeMillis();
    String allowed = "--max-age is " + Words.duration(limit.toMillis());
    if (asOfMillis < nowMillis - limit.toMillis()) {
      throw new MalformedException("it is too old, since " + allowed);
    }
    if (asOfMillis > nowMillis + limit.toMillis()) {
      throw new MalformedException("it is dated ahead of this machine's clock, and " + allowed);
    }
  }

  private void print(VerifyReport report, boolean valid) throws IOException {
    if (output.json()) {
      output.printApiJson(report.json().put("valid", valid));
    } else {
      report.lines().forEach(output::line);
    }
  }
}
