package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.Words;
import muster.cli.admin.KeysToErase.Named;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.source.Hubs;
import muster.client.read.Question;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.Expiry;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code muster erase}. */
@Command(
    name = "erase",
    description = {
      "Sign an order that makes the records of some keys, or a kind's old ones, unreadable for good.",
      "With a hub in place of AUTHDIR, write a request for the authority to sign."
    })
public final class EraseCommand extends SigningCommand {
  @Mixin private KeysToErase named;

  @Option(
      names = "--keep",
      paramLabel = "D",
      description = "Erase all of that kind's records that are older than this, such as 30d.")
  private @Nullable Duration keep;

  @Option(
      names = "--unseen",
      description = "Go on although the hub has no record of a key, or may lack some.")
  private boolean unseen;

  @Option(
      names = "--look-alikes",
      negatable = true,
      description = "Whether to erase the keys that look like these too, such as c-17 for C-17.")
  private @Nullable Boolean lookAlikes;

  @Override
  public Integer call() throws IOException {
    if (Authority.isAt(dir)) {
      return super.call();
    }
    List<Named> keys = keys();
    if (keep != null || !sources.isEmpty()) {
      throw CommandFailure.badInput(
          dir + " is not the authority's folder.", "A request takes no --keep, --hub or --seen.");
    }
    if (file == null && !dryRun) {
      throw CommandFailure.badInput(
          "There is nowhere to write the request.", "Give -o FILE, or --dry-run to only look.");
    }
    keys = withLookAlikes(dir, keys);
    ErasurePreview preview = preview(dir, keys);
    List<String> lines = preview.lines();
    if (file != null && !dryRun) {
      KeysToErase.write(file, keys);
      lines.add(
          "Nothing is erased yet. The authority signs with: muster erase AUTHDIR --request "
              + file
              + " --hub HUB -o ORDER");
    }
    output.result(preview, String.join("\n", lines));
    return Exit.DONE;
  }

  @Override
  Draft draft(Roster own, List<Roster> tips) throws IOException {
    Path hub = sources.hub();
    List<Named> given = keys();
    List<Named> keys = hub == null ? given : withLookAlikes(hub, given);
    Stream.concat(Stream.ofNullable(named.kind), given.stream().map(Named::kind))
        .distinct()
        .forEach(kind -> requireErasable(own, kind));
    List<Expiry> expiries =
        keep == null
            ? List.of()
            : List.of(sources.expiry(own.cluster(), Objects.requireNonNull(named.kind), keep));
    List<String> notes = new ArrayList<>();
    if (!keys.isEmpty()) {
      notes.add("The keys: " + Words.some(keys.stream().map(Named::toString).toList()) + ".");
      notes.addAll(
          hub == null
              ? List.of("With no --hub, nothing has checked their spelling, or looked for others.")
              : preview(hub, keys).lines());
    }
    notes.add("An order cannot be undone, and also erases such records that come later.");
    RosterChange.Erase order =
        new RosterChange.Erase(keys.stream().map(Named::hashed).toList(), expiries);
    return new Draft(own, List.of(own.erasures().beyond(order)), notes);
  }

  /** A decision is protected whenever it judges a hidden field. */
  private static void requireErasable(Roster roster, String kind) {
    if (roster.protection(kind) == null && !kind.equals(Question.DECISION_KIND)) {
      throw CommandFailure.badInput(
          "The kind "
              + kind
              + " is neither erasable nor sealed, so none of its records can be erased.",
          "Nothing was signed. `muster roster kind` protects its later records.");
    }
  }

  /** A key in other letter case may be the same person or another, and only the user knows. */
  private List<Named> withLookAlikes(Path hub, List<Named> keys) throws IOException {
    if (!keys.isEmpty() && Hubs.use(hub, client -> Hubs.currentFrontier(client) == null)) {
      String doubt =
          "This hub cannot prove that it is complete, so it may lack other spellings and plain records of those keys.";
      if (!unseen && !dryRun) {
        throw CommandFailure.failed(
            doubt,
            "Nothing was done. Use a hub that is complete, or add --unseen to leave any such.");
      }
      output.progress("warning: " + doubt);
    }
    Set<ErasedKey> covered = keys.stream().map(Named::hashed).collect(Collectors.toSet());
    List<Named> all = new ArrayList<>(keys);
    List<String> undecided = new ArrayList<>();
    for (Named other : Hubs.use(hub, client -> ErasurePreview.lookAlikes(client, keys))) {
      if (covered.contains(other.hashed()) || (lookAlikes != null && lookAlikes)) {
        all.add(other);
      } else if (lookAlikes == null) {
        undecided.add("\"" + other + "\"");
      }
    }
    if (!undecided.isEmpty()) {
      throw CommandFailure.badInput(
          "The hub also has records of "
              + Words.some(undecided)
              + ", which may be about the same people.",
          "Nothing was done. Add --look-alikes to erase those too, or --no-look-alikes to keep them.");
    }
    return all;
  }

  private List<Named> keys() throws IOException {
    List<Named> keys = named.all();
    if (keep == null
        ? keys.isEmpty() || named.hasBareKind()
        : !keys.isEmpty() || !named.hasBareKind()) {
      throw CommandFailure.badInput(
          "It is not clear what to erase.",
          "Give --kind with either --key or --keep, or give --request.");
    }
    return keys;
  }

  /** A misspelt key would leave someone believing that a person has been erased. */
  private ErasurePreview preview(Path hub, List<Named> keys) throws IOException {
    ErasurePreview preview = Hubs.use(hub, client -> ErasurePreview.of(client, keys));
    if (!unseen && !preview.unseen().isEmpty()) {
      throw CommandFailure.badInput(
          "The hub has no record of " + Words.some(preview.unseen()) + ".",
          "Check the spelling. To erase records that have yet to arrive, add --unseen.");
    }
    return preview;
  }
}
