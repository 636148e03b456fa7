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
import muster.client.read.ShortReply;
import muster.client.read.ShortRequest;
import muster.proof.check.Checker;
import muster.proof.check.ShortVerdict;
import muster.proof.check.Trust;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Answers;
import muster.proof.file.ProofFile;
import muster.proof.file.ShortProof;
import org.jspecify.annotations.Nullable;

/** Collects the signed pages of an answer, and writes them as the file of {@code query -o}. */
final class ProvedPages {
  /** A proof file is put together in memory. */
  private static final long MAX_PROVED_ANSWER_BYTES = 64 << 20;

  /** Four seconds at 128 kbit/s. Up to this, a full proof is worth its bytes on any link. */
  private static final int SMALL_PROOF_BYTES = 64 << 10;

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
    ShortProof proof = shortened(client, options);
    // Below level 0.5, hubs sign only the first version. It also says why there is none.
    ProofFiles.write(
        path,
        (proof != null ? proof : client.shorten(evidence, confirmWait(options))).toBytes(),
        output);
    return Exit.DONE;
  }

  /** False if it would not spare the link much, or the hub has none. */
  boolean writeShortIfLess(HubClient client, Path path, ReadOptions options, Output output)
      throws IOException {
    // The answers come again with it.
    ShortProof proof =
        canBeConfirmed()
                && !hasProof()
                && evidence.getFirst().proofBytes() > SMALL_PROOF_BYTES + evidenceBytes
            ? shortened(client, options)
            : null;
    if (proof != null) {
      ProofFiles.write(path, proof.toBytes(), output);
      output.progress("It is a short proof. --full writes the one with every unit's head.");
    }
    return proof != null;
  }

  /** Gets the full proof, unless a page came with it. */
  void fetchProof(HubClient client) throws IOException {
    if (!evidence.isEmpty() && !hasProof()) {
      evidence.set(0, evidence.getFirst().withProof(client.proof(proofHash())));
    }
  }

  private boolean hasProof() {
    return evidence.stream().anyMatch(page -> page.proof() != null);
  }

  private Hash proofHash() {
    return Hash.fromHex(evidence.getFirst().proofHash());
  }

  /** Null if the hub has none of version 2. */
  private @Nullable ShortProof shortened(HubClient client, ReadOptions options) throws IOException {
    Answers shown = Answers.of(evidence.stream().map(Evidence::attested).toList());
    ShortReply reply =
        client.proveShort(
            new ShortRequest(shown.queries(), null, List.of(), true, false),
            ReadOptions.RECENT.citing(proofHash()),
            confirmWait(options));
    if (!(reply.outcome() instanceof ShortReply.Proved(ShortProof proof, _, _))) {
      return null;
    }
    MalformedException.require(
        Answers.hashing(proof.queries(), proof.answers()).equals(shown),
        "its short proof is of other answers");
    // The file's reader may check it too late to ask again.
    var _ = ShortVerdict.of(proof, new Trust(proof.cluster(), null));
    return proof;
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
