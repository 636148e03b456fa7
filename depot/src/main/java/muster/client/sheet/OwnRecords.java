package muster.client.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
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
  /** Takes a record, with its place. Only a hub can show that it is superseded. */
  interface Visitor {
    void visit(FieldRecord record, long unit, long position, boolean superseded);
  }

  /** Tells whether a record at some place, or its original, is one that the outbox supersedes. */
  interface Superseded {
    boolean has(FieldRecord record, long unit, long position);
  }

  /** The ids of the unit's earlier holders, oldest first, and then its own. */
  static List<Long> holdersOf(UnitFolder unit) {
    List<Long> holders = new ArrayList<>(unit.roster().predecessors(unit.self().id()));
    holders.add(unit.self().id());
    return holders;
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

  Superseded superseded() throws IOException {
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
    return (record, writer, position) -> {
      RecordId origin = record.details().origin();
      return places.contains(new Place(writer, position))
          || (origin != null && places.contains(new Place(origin.unit(), origin.position())));
    };
  }

  boolean keepsAllFrom(long position) throws IOException {
    long[] lacked = {end.size() - position};
    KeptRecords.visit(unit.disk(), position, end.size(), (_, _) -> lacked[0]--);
    return lacked[0] <= 0;
  }

  /** Gives all of them. Those that have just been saved may come twice. */
  void visitAll(Visitor visitor) throws IOException {
    long from = 0;
    if (hub != null) {
      from = OutboxInspector.peek(unit.disk(), end.unit()).saved();
      visitSaved(
          unit,
          hub,
          report ->
              visitor.visit(
                  report.toRecord(),
                  report.id().unit(),
                  report.id().position(),
                  report.superseded()));
    }
    KeptRecords.visit(
        unit.disk(),
        from,
        end.size(),
        (record, position) -> visitor.visit(record, end.unit(), position, false));
  }

  /**
   * Whether a cut-off has taken some rows of an import that was carried. Only a hub can show it.
   */
  boolean lackRowsOf(KnownImport known) throws IOException {
    if (hub == null || holdersOf(unit).size() == 1) {
      return false;
    }
    RowOwners owner = new RowOwners(List.of(known));
    long[] rows = {0};
    visitAll((record, _, _, _) -> rows[0] += owner.indexOf(record) + 1);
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
