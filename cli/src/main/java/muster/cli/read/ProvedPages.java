package muster.cli.read;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.source.ProofFiles;
import muster.client.read.ConfirmationReply;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.file.ProofFile;

/** Collects the signed pages of an answer, and writes them as the file of {@code query -o}. */
final class ProvedPages {
  /** A proof file is put together in memory. */
  private static final long MAX_PROVED_ANSWER_BYTES = 64 << 20;

  private static final Duration CONFIRM_WAIT = Duration.ofSeconds(5);

  private final List<Evidence> evidence = new ArrayList<>();
  private final long startNanos = System.nanoTime();
  private long evidenceBytes;
  private boolean provisional;

  void add(Reading page) {
    Evidence signed = Objects.requireNonNull(page.evidence());
    evidence.add(signed);
    provisional |= page.provisional();
    evidenceBytes += signed.answer() == null ? 0 : signed.answer().length;
    if (evidenceBytes > MAX_PROVED_ANSWER_BYTES) {
      throw CommandFailure.failed(
          "The answer is over 64 MiB, too long for one proof file.",
          "Narrow it with --key, --prefix, --from or --to, or leave out -o.");
    }
  }

  boolean isProvisional() {
    return provisional;
  }

  boolean canBeConfirmed() {
    return !evidence.isEmpty() && !provisional;
  }

  void writeUnconfirmed(Path path, Output output) throws IOException {
    ProofFiles.writeIfAny(path, evidence, output);
  }

  int writeShort(HubClient client, Path path, ReadOptions options, Output output)
      throws IOException {
    if (!canBeConfirmed()) {
      output.progress("Only a complete answer has a short proof, so " + path + " was not written.");
      return Exit.NOT_YET;
    }
    ProofFiles.write(path, client.shorten(evidence, confirmWait(options)).toBytes(), output);
    return Exit.DONE;
  }

  /** False if a confirmation was due and did not come. The hubs of a past frontier may be gone. */
  boolean writeConfirmed(HubClient client, Path path, ReadOptions options, Output output)
      throws IOException {
    ProofFile proof = Evidence.toFile(evidence);
    ConfirmationReply reply;
    try {
      reply = client.confirm(proof, confirmWait(options), false);
    } catch (IOException e) {
      reply = ConfirmationReply.none(String.valueOf(e.getMessage()));
    }
    ProofFiles.write(path, reply.addTo(proof), output);
    if (!reply.signatures().isEmpty()) {
      return true;
    }
    // Only the proof's roster can say that none is needed, since the hub may lie about that too.
    String reason = reply.reason();
    if (new Checker(proof.proof().parse().cluster()).check(proof) instanceof Verdict.Valid valid
        && valid.lacksConfirmation()) {
      reason = Objects.requireNonNullElse(reason, "The hub gave none.");
    }
    if (reason != null) {
      output.progress("warning: " + path + " is one hub's word, with no confirmation. " + reason);
    }
    return reason == null || (options.at() != null && !reply.disputed());
  }

  /** Another hub must work out every page, as this one has just done. */
  private Duration confirmWait(ReadOptions options) {
    Duration wait =
        Objects.requireNonNullElse(options.fresh(), CONFIRM_WAIT)
            .plusNanos(System.nanoTime() - startNanos);
    return Collections.min(List.of(wait, ReadOptions.MAX_FRESH));
  }
}
