package muster.client.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.SheetVersion;
import muster.proof.merge.Keys;
import org.jspecify.annotations.Nullable;

/**
 * The imports that a unit knows of, oldest first, and which of them count as far as it can tell.
 */
final class KnownImports {
  /** How many replaced versions of a sheet are remembered. */
  static final int MAX_EARLIER = 256;

  private static final int MAX_LISTED = 10;

  private final List<KnownImport> all;

  KnownImports(List<KnownImport> known) {
    all = new ArrayList<>(known);
  }

  List<KnownImport> all() {
    return List.copyOf(all);
  }

  /** The last with this id, since a sheet may come back to an earlier version. */
  @Nullable KnownImport withId(String id) {
    return all.reversed().stream()
        .filter(known -> known.id().equals(id))
        .min(Comparator.comparing(known -> known.replacedBy() != null))
        .orElse(null);
  }

  /** The import that {@code --replaces} names. */
  KnownImport named(String id) {
    KnownImport found = withId(id);
    if (found == null) {
      throw new ImportRefusedException(
          "This unit knows of no import " + id + ".",
          "If it was made before a restore or a carry, give --hub." + listing(standing()));
    }
    return found;
  }

  KnownImport requireLatest(KnownImport target) {
    KnownImport latest = latestOf(target);
    if (latest == null || !latest.id().equals(target.id())) {
      String fate = latest == null || latest.undoes() ? "taken back" : "replaced";
      throw new ImportRefusedException(
          "Import %s has been %s.".formatted(target.id(), fate),
          latest == null
              ? "Leave out --replaces, or give it the import that has its place:"
                  + listing(standing())
              : "To replace what has its place, give --replaces " + latest.id() + ".");
    }
    return latest;
  }

  /** Whether it has that very sheet record, or a copy of it. */
  boolean has(KnownImport version) {
    return all.stream().anyMatch(known -> known.identity().equals(version.identity()));
  }

  List<KnownImport> versionsOf(String kind, String sheet) {
    return all.stream()
        .filter(known -> known.sheet().equals(sheet) && known.kind().equals(kind))
        .toList();
  }

  /** Leaves out those of a ledger that has since taken another name. */
  List<KnownImport> versionsSinceRenaming(String kind, String sheet) {
    Set<String> moved = seedsElsewhere(kind, sheet);
    return versionsOf(kind, sheet).stream()
        .filter(known -> !moved.contains(known.about().seed()))
        .toList();
  }

  /**
   * The {@linkplain Description#seed seed} of a sheet's next version, which no other sheet may
   * share.
   */
  String seedFor(String kind, String sheet, @Nullable KnownImport replaced) {
    List<KnownImport> earlier = new ArrayList<>(versionsSinceRenaming(kind, sheet).reversed());
    Stream.ofNullable(replaced).forEach(earlier::add);
    for (KnownImport known : earlier) {
      if (!known.undoes() && !known.about().seed().isEmpty()) {
        return known.about().seed();
      }
    }
    Set<String> moved = seedsElsewhere(kind, sheet);
    List<KnownImport> heads = headsOf(kind, sheet);
    String seed = heads.isEmpty() ? "" : heads.getLast().about().seed();
    do {
      seed = seedOf(sheet + seed);
    } while (moved.contains(seed));
    return seed;
  }

  /** That of the first list to start under this name. */
  static String seedOf(String sheet) {
    return Fingerprint.digits(new Encoder().text(sheet));
  }

  /** A unit may not have heard of a renaming, and take the old name for one that still stands. */
  private Set<String> seedsElsewhere(String kind, String sheet) {
    List<String> here =
        headsOf(kind, sheet).stream()
            .filter(head -> !head.undoes())
            .map(head -> head.about().seed())
            .toList();
    return all.stream()
        .filter(known -> known.kind().equals(kind) && known.replacedBy() == null)
        .filter(known -> known.sheet().equals(sheet) ? known.undoes() : !known.undoes())
        .map(known -> known.about().seed())
        .filter(seed -> !seed.isEmpty() && !here.contains(seed))
        .collect(Collectors.toSet());
  }

  /** The versions that nothing has replaced, newest last. Several are rivals. */
  List<KnownImport> headsOf(String kind, String sheet) {
    return versionsOf(kind, sheet).stream()
        .filter(known -> known.replacedBy() == null)
        .sorted(Comparator.comparingLong(KnownImport::timeMillis))
        .toList();
  }

  /** The imports whose rows count. */
  List<KnownImport> standing() {
    Map<List<String>, KnownImport> newest = new LinkedHashMap<>();
    for (KnownImport known : all) {
      if (known.replacedBy() == null) {
        newest.merge(
            List.of(known.kind(), known.sheet(), known.old() ? known.id() : ""),
            known,
            (one, other) -> one.timeMillis() > other.timeMillis() ? one : other);
      }
    }
    return newest.values().stream().filter(known -> !known.undoes()).toList();
  }

  /** The last version of each sheet that is taken back, with the time of its undo. */
  Map<KnownImport, Long> undone(String kind) {
    Map<KnownImport, Long> undone = new LinkedHashMap<>();
    for (KnownImport undo : all) {
      if (!undo.old()
          && undo.kind().equals(kind)
          && undo.undoes()
          && undo.replacedBy() == null
          && undo.about().renamedTo() == null) {
        versionsOf(kind, undo.sheet()).stream()
            .filter(version -> !version.undoes())
            .max(Comparator.comparingLong(KnownImport::timeMillis))
            .ifPresent(version -> undone.put(version, undo.timeMillis()));
      }
    }
    return undone;
  }

  /** The import or undo that now has this one's place, which may be itself. Null if not known. */
  @Nullable KnownImport latestOf(KnownImport known) {
    KnownImport at = known;
    for (int steps = 0; at != null && steps <= all.size(); steps++) {
      List<KnownImport> heads = at.old() ? List.of() : headsOf(at.kind(), at.sheet());
      at = heads.isEmpty() ? at : heads.getLast();
      String successor = heads.isEmpty() ? at.replacedBy() : at.about().renamedTo();
      KnownImport next = successor == null ? null : withId(successor);
      if (next == null && at.replacedBy() == null) {
        return at;
      }
      at = next;
    }
    return null;
  }

  /** Takes a sheet record, in any order. */
  void addVersion(KnownImport added, boolean superseded) {
    SheetVersion content = added.content();
    Set<String> ended = new HashSet<>();
    added.record().supersedes().forEach(other -> ended.add(other.text()));
    content.replaces().forEach(old -> ended.add(old.name()));
    Set<String> followed = content.earlier().stream().map(Hash::hex).collect(Collectors.toSet());
    if (!has(added)) {
      all.add(added);
    }
    all.replaceAll(known -> {
      boolean follows =
          known.isBefore(added)
              && followed.contains(known.version())
              && (known.encoded() == null || !known.content().isReturn());
      if (follows || ended.contains(known.old() ? known.id() : known.identity())) {
        return known.replaced(added.id());
      }
      return superseded && known.replacedBy() == null && known.identity().equals(added.identity())
          ? known.replaced("")
          : known;
    });
    List<KnownImport> versions = versionsOf(added.kind(), added.sheet());
    if (versions.size() > MAX_EARLIER && versions.getFirst().replacedBy() != null) {
      all.remove(versions.getFirst());
    }
  }

  /**
   * Takes the candidates that a hub lists for a sheet. None says that it follows its own version,
   * so only its absence shows that a saved import of that version has been replaced.
   */
  void addCandidates(SavedRecords hub, Keys sheet, long saved) throws IOException {
    List<KnownImport> candidates = KnownImport.candidates(hub, sheet);
    candidates.forEach(one -> addVersion(one, false));
    Set<String> listed = candidates.stream().map(KnownImport::identity).collect(Collectors.toSet());
    Set<String> ids = candidates.stream().map(KnownImport::id).collect(Collectors.toSet());
    all.replaceAll(known ->
        known.replacedBy() == null
                && known.end() <= saved
                && ids.contains(known.id())
                && !listed.contains(known.identity())
            ? known.replaced(known.id())
            : known);
  }

  /** Takes an import of an old release, unless it is known. */
  void addOld(String id, String kind, Description about, long end) {
    if (withId(id) == null) {
      all.add(new KnownImport(id, kind, "", about, "", "", 0, end, null, null));
    }
  }

  void replaceOld(String id, String successor) {
    all.replaceAll(known ->
        known.old() && known.id().equals(id) && known.replacedBy() == null
            ? known.replaced(successor)
            : known);
  }

  /** A line for each of the newest few. */
  static String listing(List<KnownImport> imports) {
    return imports.reversed().stream()
        .limit(MAX_LISTED)
        .map(known ->
            "\n  %s: %,d rows of %s".formatted(known.text(), known.about().rows(), known.kind()))
        .collect(Collectors.joining());
  }
}
