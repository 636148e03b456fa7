package muster.client.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.client.sheet.ImportPlan.Write;
import muster.proof.crypto.Hash;
import muster.proof.merge.Keys;
import org.jspecify.annotations.Nullable;

/**
 * The imports that a file is compared with.
 *
 * @param all every known version of its sheet that has rows, oldest first
 * @param last the one that counts or, after an undo, counted last
 * @param rivals others that nothing has replaced, and that the file would
 * @param undone whether an undo has taken {@code last} back
 */
record EarlierVersions(
    List<KnownImport> all, @Nullable KnownImport last, List<KnownImport> rivals, boolean undone) {
  static EarlierVersions of(ImportJob job, Description file, Write plan) throws IOException {
    String kind = job.request.kind;
    KnownImport replaced = plan.replaced();
    Set<String> sheets = new LinkedHashSet<>(List.of(plan.sheet()));
    if (replaced != null && !replaced.old() && replaced.kind().equals(kind)) {
      sheets.add(replaced.sheet());
    }
    List<KnownImport> all = new ArrayList<>();
    sheets.forEach(sheet -> all.addAll(job.known.versionsSinceRenaming(kind, sheet)));
    List<KnownImport> heads =
        sheets.stream()
            .flatMap(sheet -> job.known.headsOf(kind, sheet).stream())
            .sorted(Comparator.comparingLong(KnownImport::timeMillis))
            .toList();
    KnownImport newest = heads.isEmpty() ? null : heads.getLast();
    boolean undone = newest != null && newest.undoes() && newest.about().renamedTo() == null;
    if (undone && job.hub != null) {
      // Another unit may have imported what was undone.
      all.addAll(KnownImport.versions(job.hub, Keys.one(kind, plan.sheet())));
    }
    if (newest == null && file.reportsAsSaved()) {
      // Each saving of reports with no --sheet is an import of its own.
      job.known.all().stream()
          .filter(one -> !one.old() && !one.hasGivenName() && one.kind().equals(kind))
          .filter(one -> one.about().reportsAsSaved() && one.about().path().equals(file.path()))
          .forEach(all::add);
    }
    all.removeIf(KnownImport::undoes);
    all.addAll(underOtherNames(job, all, sheets));
    all.sort(Comparator.comparingLong(KnownImport::timeMillis));
    List<KnownImport> standing = heads.stream().filter(head -> !head.undoes()).toList();
    if (standing.isEmpty()) {
      return new EarlierVersions(all, all.isEmpty() ? null : all.getLast(), List.of(), undone);
    }
    // A version that another follows does not count, though it was imported later.
    Set<Hash> followed = new HashSet<>();
    standing.forEach(head -> followed.addAll(head.content().earlier()));
    String version =
        ImportPlanner.narrowed(standing, head -> !followed.contains(head.content().version()))
            .getLast()
            .version();
    // Of several imports of one version, the oldest gives the rows that count.
    KnownImport last =
        standing.stream().filter(one -> one.version().equals(version)).findFirst().orElseThrow();
    List<KnownImport> rivals =
        standing.stream().filter(one -> !one.version().equals(version)).toList();
    return new EarlierVersions(all, last, rivals, undone);
  }

  /** A renamed sheet has kept its seed, and only a hub has what other units imported before. */
  private static List<KnownImport> underOtherNames(
      ImportJob job, List<KnownImport> versions, Set<String> sheets) throws IOException {
    Set<String> seeds =
        versions.stream().map(one -> one.about().seed()).collect(Collectors.toSet());
    seeds.remove("");
    List<KnownImport> found = new ArrayList<>(job.known.all());
    if (job.hub != null && !sheets.stream().map(KnownImports::seedOf).toList().containsAll(seeds)) {
      KnownImport.versions(job.hub, Keys.all(job.request.kind)).stream()
          .filter(one -> !job.known.has(one))
          .forEach(found::add);
    }
    return found.stream()
        .filter(one -> one.kind().equals(job.request.kind) && !sheets.contains(one.sheet()))
        .filter(one -> !one.undoes() && seeds.contains(one.about().seed()))
        .map(one -> one.replaced(""))
        .toList();
  }

  /** The last version and its rivals. */
  List<KnownImport> heads() {
    return Stream.concat(Stream.ofNullable(last), rivals.stream()).toList();
  }

  /** The same, with any other import of the last version, which may have another past. */
  Stream<KnownImport> headsAndCopies() {
    return all.stream().filter(one -> one.equals(last) || (!undone && one.replacedBy() == null));
  }

  /** Whether another unit has imported some version, whose rows only a hub has. */
  boolean areShared() {
    Set<String> own =
        all.stream()
            .filter(one -> one.end() > 0)
            .map(KnownImport::version)
            .collect(Collectors.toSet());
    return all.stream().anyMatch(one -> !own.contains(one.version()))
        || headsAndCopies()
            .filter(one -> one.encoded() != null)
            .flatMap(one -> one.content().earlier().stream().limit(KnownImports.MAX_EARLIER - 1))
            .anyMatch(version -> !own.contains(version.hex()));
  }

  /** Whether they were all imported before then, and so cannot have had a row of that time. */
  boolean areAllBefore(long millis) {
    return heads().stream().allMatch(head -> head.timeMillis() < millis);
  }

  /** No row of any of them is older than this. */
  long oldestMillis() {
    return all.stream().mapToLong(one -> one.about().firstMillis()).min().orElse(Long.MAX_VALUE);
  }
}
