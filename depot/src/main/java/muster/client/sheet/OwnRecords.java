package muster.client.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import muster.api.secret.KeptOpener;
import muster.client.outbox.KeptRecords;
import muster.client.outbox.OutboxInspector;
import muster.client.unit.UnitFolder;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Report;
import muster.proof.roster.Grants;
import org.jspecify.annotations.Nullable;

/**
 * The records that a unit can see of its own: those that its outbox keeps, and with a hub the rest
 * too, with those of earlier holders of its name.
 */
record OwnRecords(UnitFolder unit, Entry end, @Nullable SavedRecords hub) {
  /** A record at its place. Only a hub can show that it is superseded. */
  record Placed(FieldRecord record, long unit, long position, boolean superseded) {
    Placed(Report report) {
      this(report.toRecord(), report.id().unit(), report.id().position(), report.superseded());
    }
  }

  /** The ids of the unit's earlier holders, oldest first, and then its own. */
  static List<Long> holdersOf(UnitFolder unit) {
    List<Long> holders = new ArrayList<>(unit.roster().predecessors(unit.self().id()));
    holders.add(unit.self().id());
    return holders;
  }

  List<Long> holders() {
    return holdersOf(unit);
  }

  static void visitSaved(UnitFolder unit, SavedRecords hub, Consumer<Report> visitor)
      throws IOException {
    for (long holder : holdersOf(unit)) {
      hub.visitLog(
          holder,
          report -> {
            if (report.status() != Report.Status.EXCLUDED && !report.isDenied()) {
              visitor.accept(report);
            }
          });
    }
  }

  KeptOpener opener() {
    return new KeptOpener(unit.key(), unit.roster());
  }

  /** Gives those of the outbox, in order. */
  void visitKept(KeptRecords.Visitor visitor) throws IOException {
    KeptRecords.visit(unit.disk(), 0, end.size(), visitor);
  }

  void visitKeptFrom(long from, Consumer<Placed> visitor) throws IOException {
    KeptRecords.visit(
        unit.disk(),
        from,
        end.size(),
        (record, at) -> visitor.accept(new Placed(record, end.unit(), at, false)));
  }

  /** How many of them are saved. */
  long saved() throws IOException {
    return OutboxInspector.peek(unit.disk(), end.unit()).saved();
  }

  /** Tells whether a hub or the outbox shows that a record, or its original, is superseded. */
  Predicate<Placed> superseded() throws IOException {
    record Place(long unit, long position) {}
    Set<Place> places = new HashSet<>();
    visitKept((record, at) -> {
      for (RecordId id : record.supersedes()) {
        // Any other of its own is on another branch.
        if (id.unit() != end.unit() || id.position() < at) {
          places.add(new Place(id.unit(), id.position()));
        }
      }
    });
    return one -> {
      RecordId origin = one.record.details().origin();
      return one.superseded
          || places.contains(new Place(one.unit, one.position))
          || (origin != null && places.contains(new Place(origin.unit(), origin.position())));
    };
  }

  /** The position from which the outbox has every record. */
  long keptFrom() throws IOException {
    long[] run = {0, 0};
    visitKept((_, at) -> {
      run[0] = at == run[1] ? run[0] : at;
      run[1] = at + 1;
    });
    return run[1] == end.size() ? run[0] : end.size();
  }

  /** Gives all of them. Those that have just been saved may come twice. */
  void visitAll(Consumer<Placed> visitor) throws IOException {
    long from = hub == null ? 0 : saved();
    if (hub != null) {
      visitSaved(unit, hub, report -> visitor.accept(new Placed(report)));
    }
    visitKeptFrom(from, visitor);
  }

  /** Gives the rows of some imports that stand, each tagged with the index of its import. */
  void visitRowsOf(List<KnownImport> imports, Consumer<TableRow> visitor) throws IOException {
    RowOwners owners = new RowOwners(imports);
    visitAll(one -> {
      int owner = owners.indexOf(one.record);
      if (owner >= 0) {
        visitor.accept(TableRow.of(one.record, owner));
      }
    });
  }

  /**
   * Whether a cut-off has taken some rows of an import that was carried. Only a hub can show it.
   */
  boolean lackRowsOf(KnownImport known) throws IOException {
    if (hub == null || holders().size() == 1) {
      return false;
    }
    long[] rows = {0};
    visitRowsOf(List.of(known), _ -> rows[0]++);
    return rows[0] < known.about().written();
  }

  /** Whether some grant allows this record of the unit, but for its quota. */
  boolean isGranted(FieldRecord record, long position) {
    Grants grants = unit.roster().grants(end.unit());
    return grants == null
        || grants.present().allows(end.unit(), record)
        || grants.ended().stream()
            .anyMatch(ended ->
                position < ended.cutOff().size() && ended.grant().allows(end.unit(), record));
  }
}
