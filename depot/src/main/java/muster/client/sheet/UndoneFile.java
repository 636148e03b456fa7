package muster.client.sheet;

import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The file that a user gives to say which import to take back. */
record UndoneFile(CheckedRows rows, @Nullable ImportRefusedException refusal) {
  /** It may be refused, though an earlier release took it. */
  static UndoneFile read(CheckedRows rows, LongConsumer counted) throws IOException {
    try {
      rows.read(false, counted, _ -> {});
      return new UndoneFile(rows, null);
    } catch (ImportRefusedException refused) {
      return new UndoneFile(rows, refused);
    }
  }

  /** The last import of this file, or the only one of its rows. It must stand. */
  KnownImport findIn(ImportJob job) {
    String name = TableFile.nameOf(rows.file.path());
    String path = rows.pathDigest();
    List<String> contents = refusal != null ? List.of() : rows.contents();
    List<KnownImport> found =
        job.known.all().stream().filter(one -> contents.contains(one.about().content())).toList();
    if (found.isEmpty()) {
      // The file is untouched, but was read under other rules.
      found =
          job.standing()
              .filter(one -> one.old() && one.about().path().equals(path))
              .filter(one -> rows.file.savedMillis() <= one.about().savedMillis())
              .toList();
      if (found.size() > 1) {
        throw unclear(found);
      }
    }
    found = ImportPlanner.narrowed(found, one -> one.about().file().equals(name));
    found = ImportPlanner.narrowed(found, one -> one.about().path().equals(path));
    List<KnownImport> standing = job.known.standing();
    // An import whose file is not known may be of any.
    long files =
        found.stream()
            .map(one -> one.about().path().isEmpty() ? one.id() : one.about().path())
            .distinct()
            .count();
    if (files > 1 && found.stream().anyMatch(standing::contains)) {
      throw unclear(found);
    }
    for (KnownImport one : standing) {
      // Two branches may have imported it under one id.
      if (!found.isEmpty() && one.id().equals(found.getLast().id())) {
        return one;
      }
    }
    throw new ImportRefusedException(
        refusal != null
            ? refusal.reason()
            : "This unit knows of no import of these rows that stands, and so of nothing to undo.",
        "Give the file and the options that it was imported with, its --sheet, or its id with --replaces."
            + " If it was made before a restore or a carry, give --hub. Under an earlier key, one of a protected kind needs its id."
            + KnownImports.listing(standing));
  }

  private static ImportRefusedException unclear(List<KnownImport> found) {
    return new ImportRefusedException(
        "Several imports have these rows, and the unit cannot tell which is of this file.",
        "Give its id with --replaces. The newest comes first:" + KnownImports.listing(found));
  }
}
