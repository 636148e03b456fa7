package muster.cli.table;

import java.io.IOException;
import muster.cli.write.Spool;
import muster.cli.write.Submitter;
import muster.client.outbox.DiskRefusedException;
import muster.client.outbox.Outbox.Span;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/** Carries out an {@link ImportPlan} in one append, so that all of it is queued or none. */
final class ImportWriter {
  private final Imports imports;
  private final ImportBook book;
  private final Submitter submitter;

  ImportWriter(Imports imports, Submitter submitter) {
    this.imports = imports;
    this.book = imports.book();
    this.submitter = submitter;
  }

  /**
   * Hubs may have part of a long append. So a sum is taken back before its new rows come, and never
   * counts both; and a {@code set} key gets its new row first, and is never without a value.
   *
   * @param sheet null for an undo
   */
  Span queue(ImportPlan plan, @Nullable Sheet sheet) throws IOException {
    ImportEntry entry = plan.entry();
    ImportEntry old = plan.withdrawn();
    Span span;
    try (Spool spool = submitter.newSpool()) {
      if (old != null && old.op() == Op.ADD) {
        new Withdrawal(imports, old).write(entry, spool);
      }
      if (sheet != null && plan.appendsRows()) {
        // Another attempt must give each row the id that it had, though the file's order changes.
        if (!sheet.isCopiedBy(entry, book)) {
          book.keep(entry, sheet.recordsOf(entry));
        }
        book.restore(entry, spool);
      }
      if (old != null && old.op() == Op.SET) {
        // Rows that the log has already may be hidden themselves.
        Sheet newRows = plan.appendsRows() ? sheet : null;
        new RestoredReports(imports, old, newRows).write(spool);
        new InheritedReports(imports, old).write(newRows, spool);
      }
      if (old != null && old.op() != Op.ADD) {
        new Withdrawal(imports, old).write(entry, spool);
      }
      if (entry.to() == 0 && entry.from() == 0) {
        book.put(entry.at(imports.history().size(), 0));
      }
      span = submitter.append(spool);
    }
    try {
      book.put(
          entry.at(entry.to() == 0 ? span.from() : Math.min(entry.from(), span.from()), span.to()));
      if (old != null) {
        imports.forgetLostSuccessorOf(old, entry);
        book.put(old.replaced(entry.id()));
      }
    } catch (DiskRefusedException _) {
      // The records are queued. As after a kill, the next import makes these notes from the log.
    }
    return span;
  }
}
