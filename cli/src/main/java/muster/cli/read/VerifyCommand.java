package muster.cli.read;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import muster.cli.CommandFailure;
import muster.cli.Exit;
import muster.cli.Output;
import muster.client.TrustFile;
import muster.client.read.ApiJson;
import muster.client.read.Words;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.file.Label;
import muster.proof.file.ProofFile;
import muster.proof.log.Frontier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster verify}. */
@Command(
    name = "verify",
    description = "Check a proof, and any decisions in it. Offline unless --audit is given.")
public final class VerifyCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "What `prove -o` or `query -o` wrote.")
  private Path path;

  @Option(names = "--trust", required = true, paramLabel = "FILE", description = "trust.json.")
  private Path trust;

  @Option(
      names = "--max-age",
      paramLabel = "D",
      description = "Fail unless the proof is current as of D ago, by its witnesses' clocks.")
  private @Nullable Duration maxAge;

  @Option(
      names = "--audit",
      paramLabel = "HUB",
      description = "Challenge this hub with a nonce, and ask it for records at random.")
  private @Nullable Path hub;

  @Option(
      names = "--full",
      description = "With --audit: get every record and recompute the answer.")
  private boolean full;

  @Option(
      names = "--since",
      paramLabel = "PROOFFILE",
      description = "With --full: skip the records of a proof that passed a full audit before.")
  private @Nullable Path since;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if ((full && hub == null) || (since != null && !full)) {
      throw CommandFailure.badInput(
          "--full needs --audit, and --since needs --full.", "Add --audit HUB --full.");
    }
    Checker checker = new Checker(TrustFile.read(trust), Stream::parallel);
    VerifyReport report = new VerifyReport(Instant.now());
    try {
      int exitCode = verify(checker, report);
      print(report, true);
      return exitCode;
    } catch (MalformedException e) {
      report.fail(String.valueOf(e.getMessage()));
      print(report, false);
      return Exit.FAILED;
    }
  }

  private int verify(Checker checker, VerifyReport report) throws IOException {
    ProofFile file = ProofFiles.read(path);
    Verdict.Valid valid = Auditor.passed(checker.check(file));
    report.claims(valid);
    if (maxAge != null) {
      requireRecent(valid.currency().asOfMillis(), maxAge);
    }
    if (hub != null) {
      valid = audit(hub, checker, valid, file, report);
    }
    FileAnswers answers = new FileAnswers(file);
    report.audit(valid, answers);
    report.decisions(answers.decisions(), valid.roster(), checker);
    return valid.label() == Label.PROVISIONAL ? Exit.NOT_YET : Exit.DONE;
  }

  private Verdict.Valid audit(
      Path audited, Checker checker, Verdict.Valid valid, ProofFile file, VerifyReport report)
      throws IOException {
    Frontier skipped = since == null ? null : ProofFiles.frontierOf(since);
    return Hubs.use(
        audited,
        client -> {
          Auditor auditor = new Auditor(client, output);
          report.challenge(auditor.challenge(checker), valid);
          return full ? auditor.full(valid, file, skipped) : auditor.spot(valid);
        });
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
      output.out().println(ApiJson.MAPPER.writeValueAsString(report.json().put("valid", valid)));
    } else {
      report.lines().forEach(output::line);
    }
  }
}
