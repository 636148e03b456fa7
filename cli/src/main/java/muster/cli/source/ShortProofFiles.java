package muster.cli.source;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Output;
import muster.client.read.HubClient;
import muster.io.transfer.ExportChain;
import muster.proof.check.ShortVerdict;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.ProofFile;
import muster.proof.file.ShortProof;
import muster.proof.log.Frontier;
import muster.proof.roster.Roster;
import muster.protocol.view.Holdings;

/** Finds the frontier of a short proof, which has only its sizes, at a hub or in exports. */
public final class ShortProofFiles {
  private static final String LACKED = "the proof has records that the export lacks";

  private ShortProofFiles() {}

  /** That of a proof file of either kind. */
  public static Frontier frontierOf(Path file, List<Path> sources, Output output)
      throws IOException {
    try (var in = ProofFiles.open(file)) {
      return switch (ProofFiles.readEither(file, in)) {
        case ProofFile full -> full.proof().frontier();
        case ShortProof proof -> {
          requireSizes(proof, file);
          Exports exports = Exports.among(sources, output);
          yield exports != null
              ? frontierIn(exports, proof)
              : Hubs.use(sources.getFirst(), hub -> hub.frontierOf(proof));
        }
      };
    } catch (MalformedException e) {
      throw ProofFiles.unreadable(file, e);
    }
  }

  public static void requireSizes(ShortProof proof, Path file) {
    if (proof.frontier() == null) {
      throw CommandFailure.badInput(
          file + " is a short proof that does not have its frontier's sizes.",
          "Query again with --full.");
    }
  }

  /** The verdict with the whole frontier. A hub that lacks it causes an {@link IOException}. */
  public static Verdict.Valid resolveAt(HubClient hub, ShortProof proof) throws IOException {
    return resolved(proof, hub.frontierOf(proof), hub.rosterBranches());
  }

  /** The same from exports. */
  public static Verdict.Valid resolveIn(Exports exports, ShortProof proof, Hash cluster)
      throws IOException {
    Holdings held;
    Frontier frontier;
    try (ExportChain chain = exports.check(cluster)) {
      held = chain.holdings(chain.roster());
      frontier = held.frontierOf(proof);
    } catch (MalformedException e) {
      throw new IOException(e.getMessage(), e);
    }
    if (frontier == null) {
      throw new IOException(LACKED);
    }
    return resolved(proof, frontier, held.rosterBranches());
  }

  private static Verdict.Valid resolved(ShortProof proof, Frontier frontier, List<Roster> branches)
      throws IOException {
    ShortVerdict.WithRoster verdict = ShortVerdict.under(branches, proof, null);
    if (verdict == null) {
      throw new IOException("the hub lacks the proof's roster");
    }
    return verdict.at(frontier, branches);
  }

  private static Frontier frontierIn(Exports exports, ShortProof proof) throws IOException {
    try (ExportChain chain = exports.checkOrFail(null)) {
      Frontier frontier = chain.holdings(chain.roster()).frontierOf(proof);
      if (frontier == null) {
        throw Exports.noAnswer(LACKED);
      }
      return frontier;
    }
  }
}
