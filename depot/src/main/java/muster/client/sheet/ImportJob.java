package muster.client.sheet;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import muster.client.outbox.OutboxInspector;
import muster.client.unit.UnitFolder;
import muster.proof.log.Entry;
import muster.proof.merge.Keys;
import org.jspecify.annotations.Nullable;

/** What one import or undo is asked, what its unit can see, and the changes that it has found. */
final class ImportJob {
  final ImportRequest request;
  final ImportingUnit unit;
  final @Nullable SavedRecords hub;
  final RowSorts sorts;
  final OwnRecords own;
  final ImportNotes notes;
  final KnownImports known;
  final ChangeList changes;

  ImportJob(ImportRequest request, ImportingUnit unit, @Nullable SavedRecords hub, RowSorts sorts)
      throws IOException {
    this.request = request;
    this.unit = unit;
    this.hub = hub;
    this.sorts = sorts;
    // A restored unit goes on to the end of its saved log here, and so learns what it lacks.
    Entry end = request.dryRun ? peek(unit.folder()) : unit.end();
    UnitFolder folder = unit.folder();
    changes = new ChangeList(folder.roster());
    notes = new ImportNotes(folder, end, request.dryRun ? null : unit);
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
      known.addCandidates(hub, Keys.one(request.kind, request.sheet), own.saved());
    }
    if (hub != null && target != null && !target.old() && !target.sheet().equals(request.sheet)) {
      known.addCandidates(hub, Keys.one(target.kind(), target.sheet()), own.saved());
    }
  }

  /** The imports of the request's kind whose rows count. */
  Stream<KnownImport> standing() {
    return known.standing().stream().filter(one -> one.kind().equals(request.kind));
  }

  /** The versions of a sheet of that kind that nothing has replaced, newest last. */
  List<KnownImport> headsOf(String sheet) {
    return known.headsOf(request.kind, sheet);
  }

  private static Entry peek(UnitFolder folder) throws IOException {
    OutboxInspector.Sizes sizes = OutboxInspector.peek(folder.disk(), folder.self().id());
    return new Entry(folder.self().id(), sizes.queued(), sizes.root());
  }
}
