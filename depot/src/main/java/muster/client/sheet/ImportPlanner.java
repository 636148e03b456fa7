package muster.client.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import muster.api.secret.Encrypter;
import muster.client.sheet.ImportPlan.Repeat;
import muster.client.sheet.ImportPlan.Write;
import muster.client.unit.RowHashes;
import muster.proof.log.Op;
import muster.proof.merge.Keys;
import org.jspecify.annotations.Nullable;

/** Finds what a file is to the imports that a unit knows: the same, a new version, or new. */
final class ImportPlanner {
  /** Starts the name of a sheet that the user did not name. */
  static final String MADE_NAME = RowHashes.MADE_NAME;

  private static final Pattern MADE_NAMES =
      Pattern.compile(MADE_NAME + "[0-9a-f]{16}([0-9a-f]{8})?");

  private final ImportJob job;
  private final ImportRequest request;
  private final KnownImports known;
  private final CheckedRows rows;
  private final Description about;
  private final List<String> contents;
  private final List<KnownImport> standing;

  ImportPlanner(ImportJob job, CheckedRows rows) {
    this.job = job;
    this.rows = rows;
    request = job.request;
    known = job.known;
    about = rows.description();
    contents = rows.contents();
    standing = known.standing();
  }

  static boolean isMadeName(String sheet) {
    return MADE_NAMES.matcher(sheet).matches();
  }

  ImportPlan plan() throws IOException {
    KnownImport target = request.replaces == null ? null : known.named(request.replaces);
    KnownImport successor = target == null ? null : known.latestOf(target);
    if (successor != null && isInPlace(successor)) {
      return new Repeat(successor, null);
    }
    KnownImport latest = target == null ? null : known.requireLatest(target);
    if (request.sheet != null) {
      return versionOf(request.sheet, latest);
    }
    return latest == null ? plain() : inPlaceOf(latest);
  }

  private ImportPlan versionOf(String sheet, @Nullable KnownImport target) throws IOException {
    List<KnownImport> heads = job.headsOf(sheet);
    KnownImport current = heads.isEmpty() ? null : heads.getLast();
    if (current == null || current.undoes()) {
      return firstVersionOf(sheet, target);
    }
    if (target == null && !request.newVersion) {
      if (isInPlace(current)) {
        return new Repeat(current, null);
      }
      if (current.about().op() == Op.COUNT && request.seenMillis > current.about().lastMillis()) {
        throw new ImportRefusedException(
            "The sheet %s has an earlier stocktake, whose counts would all be taken back."
                .formatted(sheet),
            "Give each stocktake a name of its own, or no --sheet. To replace that one, give --new-version.");
      }
    }
    return new Write(sheet, false, target == null ? current : target, List.of());
  }

  /** The same file, imported before with no name, takes this name. */
  private ImportPlan firstVersionOf(String sheet, @Nullable KnownImport target) throws IOException {
    if (isMadeName(sheet) && known.versionsOf(request.kind, sheet).isEmpty()) {
      throw new ImportRefusedException(
          "Names like " + sheet + " are kept for imports that were given none.",
          "Give the sheet another name.");
    }
    List<KnownImport> others = new ArrayList<>(request.separate ? List.of() : standing);
    if (job.hub != null && !request.separate) {
      for (KnownImport other : KnownImport.candidates(job.hub, Keys.all(request.kind))) {
        if (other.hasGivenName() && !known.has(other)) {
          others.removeIf(one -> one.isBefore(other) && known.has(one));
          others.add(other);
        }
      }
      others.removeIf(KnownImport::undoes);
    }
    KnownImport replaced = target;
    for (KnownImport twin : others) {
      if (twin.equals(replaced)) {
        continue;
      }
      if (twin.kind().equals(request.kind) && twin.sheet().equals(sheet)) {
        throw new ImportRefusedException(
            "Another import of the sheet %s has just come.".formatted(sheet),
            "Run the command again, to compare the file with it.");
      }
      if (twin.isNamedLike(request.kind, sheet)) {
        throw new ImportRefusedException(
            "The name %s looks like that of import %s. Both would count."
                .formatted(sheet, twin.text()),
            "If it is the same sheet, spell it the same. If not, give --separate.");
      }
      if (hasContent(twin) && replaced == null && !twin.hasGivenName()) {
        replaced = twin;
      } else if (hasRowsOf(twin) || isCopyOfRenamed(sheet, twin)) {
        throw new ImportRefusedException(
            "Import " + twin.text() + " has some or all of the same rows. Both would count.",
            "If this is a version of it, give its name, or --replaces %s to rename it. If the rows are new, give --separate."
                .formatted(twin.id()));
      }
    }
    List<KnownImport> unnamed =
        rivalsOf(replaced).stream().filter(rival -> !rival.hasGivenName()).toList();
    return new Write(sheet, false, replaced, request.separate ? List.of() : unnamed);
  }

  /** Under the former name, a stale copy would bring back what the list has dropped since. */
  private boolean isCopyOfRenamed(String sheet, KnownImport other) {
    return job.headsOf(sheet).stream()
            .map(KnownImport::about)
            .anyMatch(undo -> undo.renamedTo() != null && undo.seed().equals(other.about().seed()))
        && about.sharesMostRowsWith(other.about());
  }

  /** Reports, and rows with names, may be in two sheets and still count once. */
  private boolean hasRowsOf(KnownImport other) {
    return about.op() != Op.SET
        && !(about.byName() && other.about().byName())
        && other.kind().equals(request.kind)
        && (hasContent(other)
            || (other.hasGivenName()
                && about.op() != Op.COUNT
                && about.op() == other.about().op()
                && about.sharesMostRowsWith(other.about())));
  }

  private ImportPlan inPlaceOf(KnownImport target) {
    for (KnownImport twin : standing) {
      if (hasContent(twin) && !twin.equals(target) && !isNewBeside(List.of(twin))) {
        if (target.undoes()) {
          return new Repeat(twin, null);
        }
        throw new ImportRefusedException(
            "These rows count already, as import " + twin.text() + ".",
            "To take back import %1$s, give --undo --replaces %1$s.".formatted(target.id()));
      }
    }

    boolean sameSheet = !target.old() && target.kind().equals(request.kind);
    return new Write(
        sameSheet ? target.sheet() : madeName(target.id()),
        isUnnamed() && (target.undoes() ? !target.hasGivenName() : target.unnamed()),
        target,
        rivalsOf(target));
  }

  private ImportPlan plain() {
    List<KnownImport> same = known.all().stream().filter(this::hasContent).toList();
    if (!same.isEmpty() && !isNewBeside(same)) {
      boolean bySaving = request.separate || about.reportsAsSaved();
      List<KnownImport> found = narrowed(same, one -> bySaving && one.about().hasSavingOf(about));
      return repeat(narrowed(found, standing::contains).getLast());
    }
    if (rows.hidesCells()) {
      requireNotCarriedOver();
    }
    if (about.op() == Op.COUNT && !request.separate) {
      requireNoMendedStocktake();
    }
    String occasion =
        about.reportsAsSaved() && (request.separate || !same.isEmpty())
            ? about.savedMillis() + " " + about.file()
            : request.separate ? about.file() : "";
    return new Write(madeName(occasion), isUnnamed(), null, rivalsOf(null));
  }

  private void requireNoMendedStocktake() {
    for (KnownImport other : job.standing().toList()) {
      Description its = other.about();
      if (its.op() == Op.COUNT
          && its.lastMillis() >= request.seenMillis
          && its.path().equals(about.path())
          && !Collections.disjoint(its.someRows(), about.someRows())) {
        throw new ImportRefusedException(
            "Import " + other.text() + " seems to be of the same stocktake. Both would count.",
            "If this file corrects it, give --replaces %s. If not, give --separate."
                .formatted(other.id()));
      }
    }
  }

  /** Hidden cells that the unit imported under an earlier key cannot be compared with these. */
  private void requireNotCarriedOver() {
    for (KnownImport other : job.standing().toList()) {
      if (!other.old()
          && other.writer() != job.own.end().unit()
          && other.about().file().equals(about.file())
          && (other.about().hasSavingOf(about) || !about.reportsAsSaved())
          && rows.hashes.hasOutlineOf(other.content().version())) {
        throw new ImportRefusedException(
            "Import %s seems to be of this very file. Both would count.".formatted(other.text()),
            "To import it again, give --replaces %s. If its rows are new, give the file another name."
                .formatted(other.id()));
      }
    }
  }

  /** Whether the file is a new import, though these have the same rows. */
  private boolean isNewBeside(List<KnownImport> same) {
    if (same.stream().anyMatch(earlier -> earlier.about().hasSavingOf(about))) {
      return false;
    }
    if (about.reportsAsSaved()) {
      KnownImport last = same.getLast();
      Description its = last.about();
      long lastSaved = its.file().isEmpty() ? its.lastMillis() + 1 : its.savedMillis();
      boolean namesake = its.file().equals(about.file());
      return request.separate
          || (about.savedMillis() >= lastSaved
              && (!namesake || !standing.contains(last) || isResaved(last)));
    }
    for (KnownImport earlier : same) {
      // A retry may have fetched its file again, with a new time.
      String file = earlier.about().file();
      if (request.separate && (file.isEmpty() || file.equals(about.file()))) {
        throw new ImportRefusedException(
            "Import " + earlier.text() + " has these rows, and may be of this very file.",
            "If they are new, give %s. If not, leave out --separate."
                .formatted(file.isEmpty() ? "--sheet and a name too" : "the file another name"));
      }
    }
    return request.separate;
  }

  /**
   * Whether reports were saved again since that import. Only their comparison shows what is new.
   */
  private boolean isResaved(KnownImport same) {
    return about.reportsAsSaved() && about.savedMillis() > same.about().savedMillis();
  }

  /** A file that was replaced comes back only in place of another, never by being run again. */
  private ImportPlan repeat(KnownImport same) {
    KnownImport latest = known.latestOf(same);
    if (latest == null || latest.undoes()) {
      throw new ImportRefusedException(
          "These rows were import " + same.id() + ", which was taken back.",
          "To have them count again, give "
              + (latest == null ? "--sheet and a name." : "--replaces " + latest.id() + "."));
    }
    return new Repeat(same, latest.id().equals(same.id()) ? null : latest);
  }

  /** Under --separate, only an earlier release's other reading of this very file is a rival. */
  private List<KnownImport> rivalsOf(@Nullable KnownImport replaced) {
    return job.standing()
        .filter(rival -> rival.about().op() == about.op() && about.op() != Op.COUNT)
        .filter(rival -> about.op() != Op.SET || (request.separate && about.timed()))
        .filter(rival -> !hasContent(rival) && !rival.equals(replaced))
        .filter(rival -> !(rival.about().byName() && about.byName()))
        .filter(rival ->
            !request.separate
                || (rival.old() && List.of("", about.file()).contains(rival.about().file())))
        .toList();
  }

  /** Whether these rows count as that import, with no rival. */
  private boolean isInPlace(KnownImport latest) {
    List<KnownImport> heads = job.headsOf(latest.sheet());
    return latest.kind().equals(request.kind)
        && (request.sheet == null || request.sheet.equals(latest.sheet()))
        && (latest.old() ? hasContent(latest) : heads.stream().allMatch(rows.hashes::areThoseOf))
        && !isResaved(latest);
  }

  private boolean isUnnamed() {
    return !request.separate && !about.byName();
  }

  /**
   * It is the same after a restore, and differs at another unit. It is keyed, since the kind may
   * yet be protected, and a sheet cannot be renamed then.
   *
   * @param occasion tells this import from another of the same rows, or is empty
   */
  private String madeName(String occasion) {
    return RowHashes.madeName(
        about.content(), about.byName(), occasion, new Encrypter(job.own.unit().key()));
  }

  private boolean hasContent(KnownImport other) {
    return contents.contains(other.about().content());
  }

  /** Those that pass the test, or all if none does. */
  static List<KnownImport> narrowed(List<KnownImport> imports, Predicate<KnownImport> test) {
    return imports.stream().anyMatch(test) ? imports.stream().filter(test).toList() : imports;
  }
}
