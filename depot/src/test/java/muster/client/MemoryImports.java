package muster.client;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import muster.api.secret.Encrypter;
import muster.client.outbox.Lineage;
import muster.client.outbox.Outbox;
import muster.client.sheet.ImportRefusedException;
import muster.client.sheet.ImportRequest;
import muster.client.sheet.Imported;
import muster.client.sheet.Importer;
import muster.client.sheet.ImportingUnit;
import muster.client.sheet.SavedRecords;
import muster.client.sheet.TableFile;
import muster.client.unit.UnitFolder;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import org.jspecify.annotations.Nullable;

/** The real importer at a {@link MemoryUnit}. */
public final class MemoryImports {
  private MemoryImports() {}

  /** With a hub, the unit first sends what it has queued. */
  public static Importer at(MemoryUnit unit, @Nullable MemoryCluster hub, Random random)
      throws IOException {
    if (hub != null) {
      unit.flush();
    }
    return new Importer(
        new Importing(unit),
        hub == null ? null : new AtHub(hub),
        () -> Instant.ofEpochMilli(unit.nowMillis()),
        random,
        new Importer.Listener() {});
  }

  /** Imports a file, and accepts whatever is listed. */
  public static Imported runAccepting(Importer importer, ImportRequest request, TableFile file)
      throws IOException {
    try {
      return importer.run(request, file);
    } catch (ImportRefusedException e) {
      if (e.acceptCode() == null) {
        throw e;
      }
      return importer.run(request.accept(e.acceptCode()), file);
    }
  }

  private record Importing(MemoryUnit unit) implements ImportingUnit {
    @Override
    public UnitFolder folder() {
      return unit.folder();
    }

    @Override
    public Entry end() {
      return unit.end();
    }

    @Override
    public Lineage place(Entry entry) throws IOException {
      return unit.place(entry);
    }

    @Override
    public Outbox.Span append(Iterator<FieldRecord> records) throws IOException {
      List<FieldRecord> all = new ArrayList<>();
      records.forEachRemaining(record -> {
        var rule = record.op() == Op.SHEET ? null : folder().roster().protection(record.kind());
        all.add(rule == null ? record : new Encrypter(unit.log().key()).encrypt(record, rule));
      });
      return unit.append(null, all);
    }
  }

  private record AtHub(MemoryCluster cluster) implements SavedRecords {
    @Override
    public long passedMillis() {
      return cluster.nowMillis();
    }

    @Override
    public void visitLog(long unit, Consumer<Report> visitor) {
      visit(new Query.Unit(unit, 0, Page.FIRST.withBlobs()), visitor);
    }

    @Override
    public void visitHistory(Keys keys, Consumer<Report> visitor) {
      visit(new Query.History(keys, Page.FIRST.withBlobs()), visitor);
    }

    @Override
    public void visitSince(String kind, long fromMillis, Consumer<Report> visitor) {
      visitHistory(
          Keys.all(kind),
          report -> {
            if (report.timeMillis() >= fromMillis) {
              visitor.accept(report);
            }
          });
    }

    @Override
    public void visitVersions(Keys sheets, Consumer<Report> visitor) {
      visit(new Query.Sheets(sheets, Page.FIRST.withBlobs()), visitor);
    }

    @Override
    public void visitSums(String kind, Consumer<Result.Sum> visitor) {
      cluster.hub.view().answer(new Query.Values(Keys.all(kind), Page.FIRST)).results().stream()
          .filter(Result.Sum.class::isInstance)
          .forEach(sum -> visitor.accept((Result.Sum) sum));
    }

    private void visit(Query query, Consumer<Report> visitor) {
      cluster.hub.view().answer(query).results().forEach(row -> visitor.accept((Report) row));
    }
  }
}
