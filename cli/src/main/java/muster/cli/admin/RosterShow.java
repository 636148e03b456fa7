package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.shell.Passphrase;
import muster.cli.shell.RosterText;
import muster.client.authority.InterimRoster;
import muster.client.input.NewFile;
import muster.client.unit.UnitFolder;
import muster.io.folder.Invitation;
import muster.io.folder.NodeFolder;
import muster.io.transfer.SignedRoster;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster roster show}. */
@Command(name = "show", description = "List the hubs, the units and the fault budget.")
final class RosterShow implements Callable<Integer> {
  @Parameters(paramLabel = "AUTHDIR", description = "The authority's folder, or a change.")
  private Path source;

  @Option(names = "--history", description = "List the changes, oldest first.")
  private boolean history;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "CHANGE",
      description = "Also write the roster as a change, in place of one that was mislaid.")
  private @Nullable Path file;

  @Mixin private Passphrase passphrase;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    SignedRoster signed = read();
    Roster roster = signed.roster();
    if (file != null) {
      write(signed, file);
    }
    List<String> lines = history ? RosterText.changes(roster, 0) : RosterText.lines(roster);
    output.result(history ? Map.of("changes", lines) : RosterText.listing(roster), lines);
    return Exit.DONE;
  }

  private SignedRoster read() throws IOException {
    if (Files.isRegularFile(source)) {
      return ChangeFile.read(source);
    }
    if (Invitation.isIn(source)) {
      UnitFolder unit = UnitFolder.read(source);
      if (unit.rosterSeal() == null) {
        throw CommandFailure.failed(
            source + " has no roster yet.", "It gets one from the first hub that it reaches.");
      }
      return new SignedRoster(unit.roster(), unit.rosterSeal());
    }
    return new SignedRoster(NodeFolder.rosterIn(source), NodeFolder.readRoster(source).seal());
  }

  private void write(SignedRoster signed, Path file) throws IOException {
    for (Roster replaced : ChangeFile.replacedAt(file, signed.roster().cluster())) {
      if (!signed.roster().hasPrefix(replaced.entry())) {
        throw CommandFailure.badInput(
            file + " has changes that this roster lacks.", "Give -o another name.");
      }
    }
    List<SignedRoster> branches =
        Files.isRegularFile(source) ? ChangeFile.branches(source) : withInterims(signed);
    NewFile.write(file, out -> SignedRoster.write(branches, out));
  }

  /** The authority's folder keeps only the whole roster, so the others are signed again. */
  private List<SignedRoster> withInterims(SignedRoster whole) throws IOException {
    List<Roster> interims =
        InterimRoster.of(whole.roster(), List.of(), System.currentTimeMillis()).stream()
            .filter(interim -> whole.roster().abandons(interim.entry()))
            .toList();
    if (interims.isEmpty() || !Authority.isAt(source)) {
      return List.of(whole);
    }
    try (Authority authority = Authority.open(source, passphrase)) {
      return Stream.concat(Stream.of(whole), interims.stream().map(authority::sign)).toList();
    }
  }
}
