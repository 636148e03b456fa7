package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import muster.cli.cluster.ProtectableKinds;
import muster.cli.shell.CommandFailure;
import muster.client.authority.KindChanges;
import muster.proof.roster.KindReader;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.ProtectKind;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster roster kind}. */
@Command(
    name = "kind",
    description =
        "Have units encrypt a kind, so that it can be erased, or so that only named readers can open it.")
final class RosterKind extends SigningCommand {
  @Parameters(
      index = "1",
      paramLabel = "KIND",
      description = "Such as casualty. Protect it before its first use.")
  private String kind;

  @Option(
      names = "--erasable",
      description = "Whoever may read the kind can open it, until `muster erase`.")
  private boolean erasable;

  @Option(
      names = "--seal",
      arity = "1..*",
      split = ",",
      paramLabel = "READER",
      description =
          "Only readers and the authority can open it, and it is erasable too. Each adds a reader: a unit's name, or a file from `muster keygen`.")
  private List<String> added = new ArrayList<>();

  @Option(
      names = "--drop-reader",
      split = ",",
      paramLabel = "NAME",
      description = "Rotate the key, and leave this reader out.")
  private List<String> dropped = new ArrayList<>();

  @Option(names = "--rotate", description = "Seal new records to a new key.")
  private boolean rotate;

  @Option(
      names = "--clear",
      split = ",",
      paramLabel = "FIELD",
      description =
          "All the fields of new records that stay in the clear, so that hubs can filter and count by them. \"\" for none.")
  private @Nullable List<String> clear;

  @Option(
      names = "--keep",
      paramLabel = "D",
      description = "Also erase for good, once, its records that are older than this, such as 30d.")
  private @Nullable Duration keep;

  @Override
  Draft draft(Roster own, List<Roster> tips) throws IOException {
    ProtectKind now = own.protection(kind);
    boolean sealed = !added.isEmpty() || (now != null && now.key() != null);
    if (sealed ? erasable : rotate || !dropped.isEmpty() || (now == null && !erasable)) {
      throw CommandFailure.badInput(
          sealed
              ? "A sealed kind is erasable already, and is never unsealed."
              : "The kind " + kind + " is not sealed.",
          sealed ? "Leave out --erasable." : "Give either --erasable, or --seal with its readers.");
    }
    if (now != null && !now.kind().equals(kind)) {
      throw CommandFailure.badInput(
          "The protection of " + now.kind() + " covers that spelling too.",
          "Name it as " + now.kind() + ".");
    }
    ProtectableKinds.require(kind);
    List<String> fields =
        clear == null
            ? (now == null ? List.of() : now.clear())
            : clear.stream()
                .map(String::strip)
                .filter(field -> !field.isEmpty())
                .distinct()
                .sorted()
                .toList();
    ProtectKind change =
        sealed
            ? new KindChanges(key(), own).sealed(own, kind, fields, readers(own, now), rotate)
            : ProtectKind.erasable(kind, fields);
    List<RosterChange> changes = new ArrayList<>();
    List<String> notes = new ArrayList<>();
    if (keep == null || change.alters(now)) {
      changes.add(change);
      notes.addAll(notes(now, change));
    }
    if (keep != null) {
      changes.add(
          own.erasures()
              .beyond(
                  new RosterChange.Erase(
                      List.of(), List.of(sources.expiry(own.cluster(), kind, keep)))));
      notes.add("An expiry cannot be undone. It happens once, so sign one each day or week.");
    }
    return new Draft(own, changes, notes);
  }

  private static List<String> notes(@Nullable ProtectKind before, ProtectKind after) {
    List<String> notes = new ArrayList<>();
    notes.add("Records that units write before they hear of this stay as they were written.");
    if (before == null) {
      notes.add("Keys, ids, names, times and amounts stay visible, so key people by case numbers.");
    } else if (!after.readers().containsAll(before.readers())) {
      notes.add("A dropped reader can still open earlier records. Revoke its tokens too.");
    }
    if (!after.clear().isEmpty()) {
      notes.add("Fields in the clear can never be erased.");
    }
    return notes;
  }

  private List<KindReader> readers(Roster roster, @Nullable ProtectKind now) throws IOException {
    List<KindReader> readers = new ArrayList<>(now == null ? List.of() : now.readers());
    for (String name : dropped) {
      UnitInfo unit = roster.unitNamed(name);
      if (!readers.removeIf(
          reader ->
              reader.name().equals(name) || (unit != null && reader.key().equals(unit.key())))) {
        throw CommandFailure.badInput(
            kind + " has no reader named " + name + ".", "`muster roster show` lists them.");
      }
    }
    for (String word : added) {
      KindReader reader = readerNamed(word, roster);
      UnitInfo unit = roster.unitWithKey(reader.key());
      if (unit != null && unit.revoked()) {
        throw CommandFailure.badInput(word + " has been revoked.", "Name another reader.");
      }
      if (readers.stream().noneMatch(other -> other.key().equals(reader.key()))) {
        readers.add(reader);
      }
    }
    return readers;
  }

  private static KindReader readerNamed(String word, Roster roster) throws IOException {
    UnitInfo unit = roster.unitNamed(word);
    if (unit != null) {
      if (roster.invitedUntil(unit.id()) != null) {
        throw CommandFailure.badInput(
            word + " was invited, so any copy of its invitation could read what is sealed to it.",
            "Run `muster keygen UNITDIR -o FILE` on the device, and name that file.");
      }
      return new KindReader(word, unit.key());
    }
    Path request = Path.of(word);
    if (!Files.exists(request)) {
      throw CommandFailure.badInput(
          word + " is neither a unit nor a file.",
          "Name a unit, or the file that a reader's `muster keygen DIR -o FILE` wrote.");
    }
    return new KindReader(
        String.valueOf(request.getFileName()).replaceFirst("(?<=.)\\.[^.]*$", ""),
        KeyRequest.read(request));
  }
}
