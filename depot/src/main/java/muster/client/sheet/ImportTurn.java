package muster.client.sheet;

import java.io.IOException;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import muster.client.input.RecordVersions;
import muster.client.outbox.DiskRefusedException;
import muster.client.outbox.Outbox.Span;
import muster.client.sheet.ImportPlan.Repeat;
import muster.client.sheet.ImportPlan.Write;
import muster.client.sheet.RepeatCheck.Remedy;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.roster.ReleaseLevel;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/** One import or undo, while no other runs at its unit: from what the unit knows, to one append. */
final class ImportTurn {
  private final ImportJob job;
  private final ImportRequest request;
  private final KnownImports known;
  private final SheetWriter writer;

  ImportTurn(ImportJob job, long nowMillis, RandomGenerator random) {
    this.job = job;
    request = job.request;
    known = job.known;
    writer = new SheetWriter(known, job.own.holders(), nowMillis, random);
  }

  Imported add(CheckedRows rows) throws IOException {
    return switch (new ImportPlanner(job, rows).plan()) {
      case Repeat(KnownImport same, KnownImport successor) -> repeat(same, successor, rows);
      case Write plan -> write(plan, rows, Remedy.WRITE);
    };
  }

  Imported undo(@Nullable UndoneFile file) throws IOException {
    if (request.replaces != null || request.sheet == null) {
      KnownImport target =
          request.replaces == null
              ? Objects.requireNonNull(file).findIn(job)
              : known.requireLatest(known.named(request.replaces));
      if (target.undoes()) {
        throw new ImportRefusedException(
            target.id() + " is an undo, so there is nothing to undo.",
            "Import the file in its place.");
      }
      requireAllImportsKnown();
      return undone(writer.undo(target), target);
    }
    List<KnownImport> heads = job.headsOf(request.sheet);
    KnownImport current = heads.isEmpty() || heads.getLast().undoes() ? null : heads.getLast();
    if (heads.isEmpty() && job.hub != null) {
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
          job.notes.mayLackImports() ? Remedy.WRITE : new RepeatCheck(job, rows).remedyFor(same);
      if (remedy != Remedy.NONE) {
        String sheet = same.old() ? ImportPlanner.MADE_NAME + same.id() : same.sheet();
        boolean unnamed = same.unnamed() && request.nameBy.isEmpty();
        return write(new Write(sheet, unnamed, same, List.of()), rows, remedy);
      }
    }
    try {
      if (!request.dryRun) {
        job.notes.noteRepeat(same, rows.description());
        job.notes.store(false);
      }
    } catch (DiskRefusedException _) {
      // They are made again.
    }
    long end =
        same.old()
            ? same.end()
            : known.headsOf(same.kind(), same.sheet()).stream()
                .filter(head -> head.id().equals(same.id()))
                .mapToLong(KnownImport::end)
                .reduce(same.end(), Math::max);
    long to = Math.min(end, job.own.end().size());
    long from = Math.max(0, to - (same.old() ? same.about().rows() : 1));
    return imported(same.id(), rows, same.about().leftOut(), null, successor, false, from, to);
  }

  private Imported write(Write plan, CheckedRows rows, Remedy remedy) throws IOException {
    boolean copy = remedy == Remedy.COPY;
    // Any other rows count once, whatever else the unit has imported.
    if (request.sheet == null && request.nameBy.isEmpty() && request.op != Op.COUNT) {
      requireAllImportsKnown();
    }
    if (!copy && rows.file.undated() && rows.description().reportsAsSaved()) {
      requireNoRetry(rows.contents());
    }
    new AlikeRows(job, rows, plan.rivals()).requireNone();
    KnownImport replaced =
        plan.replaced() == null || plan.replaced().undoes() ? null : plan.replaced();
    if (!request.nameBy.isEmpty() && !request.separate && request.op == Op.ADD) {
      RespeltNames.requireNone(job, rows, plan);
    }
    rows.listTimes(job.changes);
    rows.spoiltKeys.list(job);
    rows.spoiltNames.list(job);
    PendingRows pending = new PendingRows(job, rows, plan);
    job.changes.requireAccepted(request.accept, rows.file.path(), stateOf(plan, rows));
    Hash version = versionOf(plan, rows, pending.description, remedy);
    String id = KnownImport.idOf(request.kind, plan.sheet(), version);
    Span span =
        append(writer.version(request.kind, plan, version, rows, pending, copy, request.separate));
    long older = pending.description.leftOut();
    return imported(id, rows, older, copy ? null : replaced, null, !copy, span.from(), span.to());
  }

  /** With no time at all, the same reports may be a retry, which must not hide what came since. */
  private void requireNoRetry(List<String> contents) {
    known.all().stream()
        .filter(one -> one.end() > 0 && contents.contains(one.about().content()))
        .max(Comparator.comparingLong(KnownImport::end))
        .filter(same -> same.end() < job.own.end().size())
        .ifPresent(same -> {
          throw new ImportRefusedException(
              "These rows were import %s, and the unit has written more since, so they may be a retry or a new report."
                  .formatted(same.id()),
              "If they are new, give saved, the time at which they were true.");
        });
  }

  /** What must be the same when a list of changes is accepted as when it was made. */
  private Encoder stateOf(Write plan, CheckedRows rows) {
    return new Encoder()
        .text(request.kind)
        .text(Objects.requireNonNullElse(request.sheet, ""))
        .text(rows.description().content())
        .hash(rows.hashes.version())
        .bool(request.separate)
        .text(String.valueOf(request.older))
        .list(job.headsOf(plan.sheet()), (head, out) -> out.text(head.identity()));
  }

  private static Hash versionOf(Write plan, CheckedRows rows, Description about, Remedy remedy) {
    if (remedy == Remedy.COPY) {
      return Objects.requireNonNull(plan.replaced()).content().version();
    }
    return remedy == Remedy.WRITE_AS_OTHER_VERSION || about.reportsAsSaved() || about.leftOut() > 0
        ? rows.hashes.versionOfSaving(about)
        : rows.hashes.version();
  }

  private Imported undone(FieldRecord undo, @Nullable KnownImport target) throws IOException {
    Hash version = Objects.requireNonNull(undo.details().sheet()).version();
    String id = KnownImport.idOf(undo.kind(), undo.key(), version);
    Span span = append(List.of(undo).iterator());
    long rows = target == null ? 0 : target.about().rows();
    return new Imported(
        id, rows, 0, List.of(), null, idOf(target), null, true, span.from(), span.to(), List.of());
  }

  private static @Nullable String idOf(@Nullable KnownImport known) {
    return known == null ? null : known.id();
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
        idOf(replaced),
        idOf(successor),
        changed,
        from,
        to,
        rows.preview());
  }

  private Span append(Iterator<FieldRecord> records) throws IOException {
    if (!job.own.unit().roster().allows(ReleaseLevel.V0_4)) {
      throw RecordVersions.needsRelease("An import");
    }
    if (request.dryRun) {
      return new Span(Peaks.EMPTY, 0);
    }
    job.notes.store(true);
    Span span = job.unit.append(records);
    try {
      job.notes.catchUp(job.unit.end(), true);
      job.notes.store(false);
    } catch (IOException _) {
      // The records are queued. As after a kill, the next import makes these notes from the log.
    }
    return span;
  }

  private void requireAllImportsKnown() throws IOException {
    if (job.notes.mayLackImports()) {
      throw new ImportRefusedException(
          "This unit was restored or copied, or its outbox has dropped rows that it had not noted, so it cannot tell what it has imported.",
          "Give --hub once, so that it reads its log there.");
    }
  }
}
