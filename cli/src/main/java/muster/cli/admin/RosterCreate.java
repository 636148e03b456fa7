package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.Words;
import muster.cli.cluster.BudgetOptions;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.InitCommand;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.shell.Passphrase;
import muster.cli.shell.RosterText;
import muster.client.input.NewFile;
import muster.io.folder.KeyFile;
import muster.io.folder.NodeFolder;
import muster.io.folder.TrustFile;
import muster.io.transfer.SignedRoster;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.NewHub;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster roster create}. */
@Command(name = "create", description = "Make the authority's key, and a new cluster's roster.")
final class RosterCreate implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "AUTHDIR", description = "A new or empty folder.")
  private Path dir;

  @Parameters(index = "1", paramLabel = "CSV", description = Enrolment.CSV)
  private Path csv;

  @Option(
      names = {"-o", "--output"},
      required = true,
      paramLabel = "CHANGE",
      description = "Where to write the roster, for `muster join --roster`.")
  private Path file;

  @Option(
      names = "--max-age",
      paramLabel = "D",
      defaultValue = "30s",
      description = "How old the evidence for a complete read may be (default: ${DEFAULT-VALUE}).")
  private Duration maxAge;

  @Mixin private BudgetOptions budget;
  @Mixin private Passphrase.New passphrase;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    ClusterFolder.requireEmpty(dir);
    if (Files.exists(file)) {
      throw CommandFailure.badInput(file + " already exists.", "Give -o another name.");
    }
    SigningKey key = SigningKey.generate(new SecureRandom());
    HubKeys madeKeys = new HubKeys();
    Enrolment nodes = Enrolment.read(csv, madeKeys);
    madeKeys.requireFreeBeside(file);
    Roster hubs = genesis(key, nodes.hubs());
    Roster roster = Authority.changed(hubs, nodes.unitChanges(hubs));
    SignedRoster signed = SignedRoster.sign(roster, key, System.currentTimeMillis());
    String secret = passphrase.isGiven() ? passphrase.read() : null;
    ClusterFolder.fill(
        dir,
        () -> {
          try (NewFile change = new NewFile(file)) {
            KeyFile.create(dir, key, secret);
            NodeFolder made = NodeFolder.enrol(dir, key, roster.cluster(), signed.whole());
            signed.writeTo(change.out());
            change.commit();
            return made;
          }
        });
    for (var hub : madeKeys.filesBeside(file, signed).entrySet()) {
      NewFile.write(hub.getKey(), hub.getValue());
    }
    List<String> handedOut = madeKeys.notes(file);
    output.result(
        RosterText.listing(roster),
        """
        Made cluster %s, with %s.
        %s
        %s
        Keep %s offline, and back it up.
        """
            .formatted(
                roster.cluster().hex(),
                Words.count(roster.units().size(), "unit"),
                RosterText.budget(roster),
                Stream.concat(
                        handedOut.stream(),
                        Stream.of(
                                "Give each node that made its own key %s and %s, for: muster join DIR --trust trust.json --roster CHANGE"
                                    .formatted(dir.resolve(TrustFile.NAME), file))
                            .filter(_ ->
                                madeKeys.count() < roster.hubs().size() + roster.units().size()))
                    .collect(Collectors.joining("\n")),
                dir));
    if (secret == null) {
      output.progress("Its key has no passphrase. `muster roster passphrase` gives it one.");
    }
    return Exit.DONE;
  }

  private Roster genesis(SigningKey key, List<NewHub> hubs) {
    CommandFailure.requireWithin("The number of hubs", hubs.size(), 1, Roster.MAX_HUBS);
    Quorum quorum = budget.quorum(hubs.size());
    RosterChange genesis =
        new RosterChange.Genesis(
            key.verifyingKey(),
            Hash.random(new SecureRandom()),
            InitCommand.maxAgeMillis(maxAge),
            hubs,
            quorum.crashes(),
            quorum.liars());
    try {
      for (NewHub hub : hubs) {
        MalformedException.require(
            hub.key().isValid(), "the key of " + hub.name() + " is not valid");
      }
      return Roster.of(List.of(genesis.toRecord(System.currentTimeMillis())));
    } catch (MalformedException e) {
      throw CommandFailure.badInput(
          "That roster cannot be made: " + e.getMessage() + ".", "Correct " + csv + ".");
    }
  }
}
