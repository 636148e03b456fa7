package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import muster.cli.admin.SigningCommand.Draft;
import muster.cli.cluster.ClusterFolder;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Passphrase;
import muster.client.authority.KindChanges;
import muster.io.folder.KeyFile;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.KeyChain;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say which keys a rotation names. */
final class NewKeys {
  @Option(
      names = "--to",
      paramLabel = "NEWDIR",
      description = "A new or empty folder, for the authority with its new key.")
  private @Nullable Path folder;

  @Option(
      names = "--recovery",
      paramLabel = "REQUEST",
      description = "Name the recovery key, by its file from `muster keygen`.")
  private @Nullable Path recovery;

  @Mixin private Passphrase.New passphrase;

  boolean namesRecovery() {
    return recovery != null;
  }

  boolean replacesAuthority() {
    return folder != null;
  }

  /** The rotation alone. {@link KindChanges#merged} gives the sealed kinds their new keys. */
  Draft draft(Authority authority, Roster base, boolean dryRun) throws IOException {
    if (folder == null && (recovery == null || passphrase.isGiven())) {
      throw CommandFailure.badInput(
          "There is nowhere to put a new key.",
          "Give --to NEWDIR. To keep the key and name a recovery key, give only --recovery.");
    }
    List<String> notes = new ArrayList<>();
    SigningKey signer = authority.key();
    VerifyingKey next = base.authority();
    if (folder != null) {
      ClusterFolder.requireEmpty(folder);
      SigningKey key = SigningKey.generate(new SecureRandom());
      boolean locks = passphrase.isGiven() || KeyFile.in(authority.path()).hasPassphrase();
      authority.handOver(folder, key, locks && !dryRun ? passphrase.read() : null);
      next = key.verifyingKey();
      notes.add(
          "%s becomes the authority's folder. Back it up, make all cluster tokens again, and have auditors pin the roster again."
              .formatted(folder));
    }
    KeyChain chain = base.keyChain();
    VerifyingKey spare = recovery == null ? chain.recovery() : KeyRequest.read(recovery);
    if (chain.isEmpty()) {
      notes.add("No unit, reader or checker of 0.4.1 can read the roster after this change.");
    }
    if (spare == null) {
      notes.add("There is no recovery key, so this key must not be lost. Give --recovery.");
    }
    var rotation = new RosterChange.Rotate(chain.sign(base.cluster(), signer, next, spare));

    return new Draft(base, List.of(rotation), notes);
  }
}
