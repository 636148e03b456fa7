package muster.client.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import muster.client.input.RecordVersions;
import muster.client.outbox.DiskRefusedException;
import muster.client.outbox.Lineage;
import muster.client.outbox.Outbox.Span;
import muster.client.outbox.OutboxInspector;
import muster.client.sheet.ImportPlan.Repeat;
import muster.client.sheet.ImportPlan.Write;
import muster.client.sheet.RepeatCheck.Remedy;
import muster.client.unit.UnitFolder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Keys;
import muster.proof.roster.ReleaseLevel;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/** One import or undo, while no other runs at its unit: from what the unit knows, to one append. */
final class ImportTurn {
  private final ImportRequest request;
  private final ImportingUnit unit;
  private final OwnRecords own;
  private final ImportNotes notes;
  private final KnownImports known;
  private final SheetWriter writer;

  private final ChangeList changes;
  private final @Nullable SavedRecords hub;

  ImportTurn(
      ImportRequest request,
      ImportingUnit unit,
      @Nullable SavedRecords hub,
      long nowMillis,
      RandomGenerator random)
      throws IOException {
    this.request = request;
    this.unit = unit;

    this.hub = hub;
    // A restored unit goes on to the end of its saved log here, and so learns what it lacks.
    Entry end = request.dryRun ? peek(unit.folder()) : unit.end();
    UnitFolder folder = unit.folder();
    changes = new ChangeList(folder.roster());
    notes = ImportNotes.read(folder, end, request.dryRun ? _ -> Lineage.NOT_KEPT : unit::place);
    boolean needsLog =
        request.sheet == null
            || request.replaces != null
            || notes.mayLackImports()
            || OwnRecords.holdersOf(folder).size() > 1;
    if (hub != null && needsLog) {
      notes.readAt(hub);
    }
    own = new OwnRecords(folder, end, needsLog ? hub : null);
    known = notes.known();
    KnownImport target = request.replaces == null ? null : known.withId(request.replaces);
    if (hub != null && request.sheet != null) {
      readVersions(hub, request.kind, request.sheet);
    } else if (hub != null && target != null && !target.old()) {
      readVersions(hub, target.kind(), target.sheet());
    }
    writer = new SheetWriter(known, folder, nowMillis, random);
  }

  Imported add(CheckedRows rows) throws IOException {
    return switch (new ImportPlanner(request, rows, known, own, hub, changes).plan()) {
      case Repeat(KnownImport same, KnownImport successor) -> repeat(same, successor, rows);
      case Write plan -> write(plan, rows, Remedy.WRITE);
    };
  }

  Imported undo(@Nullable UndoneFile file) throws IOException {
    if (request.replaces != null) {
      KnownImport target = ImportPlanner.named(known, request.replaces);
      ImportPlanner.requireLatest(known, target);
      if (target.undoes()) {
        throw new ImportRefusedException(
            target.id() + " is an undo, so there is nothing to undo.",
            "Import the file in its place.");
      }
      return takeBack(target);
    }
    if (request.sheet == null) {
      return takeBack(Objects.requireNonNull(file).findIn(known, request));
    }
    List<KnownImport> heads = known.headsOf(request.kind, request.sheet);
    KnownImport current = heads.isEmpty() || heads.getLast().undoes() ? null : heads.getLast();
    if (heads.isEmpty() && hub != null) {
      throw new ImportRefusedException(
          "There is no sheet %s of kind %s, so there is nothing to undo."
              .formatted(request.sheet, request.kind),
          "Check both names.");
    }
    for (KnownImport twin : heads.isEmpty() ? known.standing() : List.<KnownImport>of()) {
      if (twin.isNamedLike(request.kind, request.sheet)) {
        throw new ImportRefusedException(
            "This unit knows no sheet %s, but it knows import %s."
                .formatted(request.sheet, twin.text()),
            "Spell the name the same, or give --hub if it is another sheet.");
      }
    }

    return undone(writer.undo(request.kind, request.sheet, current, Description.UNDO), current);
  }

  private Imported repeat(KnownImport same, @Nullable KnownImport successor, CheckedRows rows)
      throws IOException {
    if (request.sheet == null) {
      requireAllImportsKnown();
    }
    if (successor == null && same.replacedBy() == null) {
      // The unit's other copy may have replaced or undone it.
      Remedy remedy =
          notes.mayLackImports()
              ? Remedy.WRITE
              : new RepeatCheck(request, rows, known, own, hub).remedyFor(same);
      if (remedy != Remedy.NONE) {
        String sheet = same.old() ? ImportPlanner.MADE_NAME + same.id() : same.sheet();
        boolean unnamed = same.unnamed() && request.nameBy.isEmpty();
        return write(new Write(sheet, unnamed, same, List.of()), rows, remedy);
      }
    }
    if (!request.dryRun) {
      store();
    }
    long end =
        same.old()
            ? same.end()
            : known.headsOf(same.kind(), same.sheet()).stream()
                .filter(head -> head.id().equals(same.id()))
                .mapToLong(KnownImport::end)
                .reduce(same.end(), Math::max);
    long to = Math.min(end, own.end().size());
    long from = Math.max(0, to - (same.old() ? same.about().rows() : 1));
    return imported(same.id(), rows, same.about().leftOut(), null, successor, false, from, to);
  }

  private Imported write(Write plan, CheckedRows rows, Remedy remedy) throws IOException {
    boolean copy = remedy == Remedy.COPY;
    if (!saysWhatItIs()) {
      requireAllImportsKnown();
    }
    if (!copy && rows.areUndatedReports()) {
      UndatedRetry.requireNone(rows, known, own);
    }
    new AlikeRows(rows, plan.rivals(), request.separate).requireNone(own);
    KnownImport replaced =
        plan.replaced() == null || plan.replaced().undoes() ? null : plan.replaced();
    if (!request.nameBy.isEmpty() && !request.separate && request.op == Op.ADD) {
      new RespeltNames(rows, namedRivalsOf(plan)).requireNone(own);
    }
    try (PendingRows pending = new PendingRows(request, rows, unit, own, hub)) {
      rows.listTimes(changes);
      rows.spoiltKeys.list(request.kind, own, hub, changes);
      rows.spoiltNames.list(request.kind, own, hub, changes);
      pending.select(plan, known, notes, changes);
      changes.requireAccepted(request.accept, rows.path(), stateOf(plan, rows));
      Hash version = versionOf(plan, rows, pending, remedy);
      String id = KnownImport.idOf(request.kind, plan.sheet(), version);
      Span span = append(writer.version(request.kind, plan, version, rows, pending, copy));
      return imported(
          id, rows, pending.skipped(), copy ? null : replaced, null, !copy, span.from(), span.to());
    }
  }

  /** What must be the same when a list of changes is accepted as when it was made. */
  private Encoder stateOf(Write plan, CheckedRows rows) {
    return new Encoder()
        .text(request.kind)
        .text(Objects.requireNonNullElse(request.sheet, ""))
        .text(rows.description().content())
        .hash(rows.hashes().version())
        .bool(request.separate)
        .text(String.valueOf(request.older))
        .list(known.headsOf(request.kind, plan.sheet()), (head, out) -> out.text(head.identity()));
  }

  private static Hash versionOf(Write plan, CheckedRows rows, PendingRows pending, Remedy remedy) {
    if (remedy == Remedy.COPY) {
      return Objects.requireNonNull(plan.replaced()).content().version();
    }
    Description about = pending.description();
    return remedy == Remedy.WRITE_AS_OTHER_VERSION || about.reportsAsSaved() || about.leftOut() > 0
        ? rows.hashes().versionOfSaving(about)
        : rows.hashes().version();
  }

  /** Two lists that both have sheet names were said to be different. */
  private List<KnownImport> namedRivalsOf(Write plan) {
    return known.standing().stream()
        .filter(rival -> rival.kind().equals(request.kind) && rival.about().op() == request.op)
        .filter(rival -> rival.about().byName() && !rival.equals(plan.replaced()))
        .filter(
            rival -> request.sheet == null || (!rival.hasGivenName() && plan.replaced() == null))
        .toList();
  }

  private Imported takeBack(KnownImport target) throws IOException {
    requireAllImportsKnown();
    return undone(writer.undo(target), target);
  }

  private Imported undone(FieldRecord undo, @Nullable KnownImport target) throws IOException {
    String id =
        KnownImport.idOf(
            undo.kind(), undo.key(), Objects.requireNonNull(undo.details().sheet()).version());
    Span span = append(List.of(undo).iterator());
    return new Imported(
        id,
        target == null ? 0 : target.about().rows(),
        0,
        List.of(),
        null,
        target == null ? null : target.id(),
        null,
        true,
        span.from(),
        span.to(),
        List.of());
  }

  private static Imported imported(
      String id,
      CheckedRows rows,
      long older,
      @Nullable KnownImport replaced,
      @Nullable KnownImport successor,
      boolean changed,
      long from,
      long to) {
    return new Imported(
        id,
        rows.description().rows() - older,
        rows.skipped() + older,
        rows.skippedTotals(),
        rows.total(),
        replaced == null ? null : replaced.id(),
        successor == null ? null : successor.id(),
        changed,
        from,
        to,
        rows.preview());
  }

  private Span append(Iterator<FieldRecord> records) throws IOException {
    if (!own.unit().roster().allows(ReleaseLevel.V0_4)) {
      throw RecordVersions.needsRelease("An import");
    }
    if (request.dryRun) {
      return new Span(Peaks.EMPTY, 0);
    }
    notes.store(true);
    Span span = unit.append(records);
    try {
      notes.catchUp(unit.end(), true);
      notes.store(false);
    } catch (IOException _) {
      // The records are queued. As after a kill, the next import makes these notes from the log.
    }
    return span;
  }

  /** Whether its rows count once, whatever else the unit has imported. */
  private boolean saysWhatItIs() {
    return request.sheet != null || !request.nameBy.isEmpty() || request.op == Op.COUNT;
  }

  private void requireAllImportsKnown() throws IOException {
    if (notes.mayLackImports()) {
      throw new ImportRefusedException(
          "This unit was restored or copied, and cannot tell what its other copy imported.",
          "Give --hub once, so that it reads its log there.");
    }
  }

  private void store() {
    try {
      notes.store(false);
    } catch (DiskRefusedException _) {
      // They are made again.
    }
  }

  private void readVersions(SavedRecords hub, String kind, String sheet) throws IOException {
    long saved = OutboxInspector.peek(own.unit().disk(), own.end().unit()).saved();
    List<KnownImport> candidates = new ArrayList<>();
    hub.visitVersions(
        Keys.one(kind, sheet),
        report -> {
          known.addVersion(report.toRecord(), report.id(), 0, false);
          candidates.add(KnownImport.of(report.toRecord(), report.id(), 0));
        });
    known.keepOnly(candidates, saved);
  }

  private static Entry peek(UnitFolder folder) throws IOException {
    OutboxInspector.Sizes sizes = OutboxInspector.peek(folder.disk(), folder.self().id());
    return new Entry(folder.self().id(), sizes.queued(), sizes.root());
  }
}
