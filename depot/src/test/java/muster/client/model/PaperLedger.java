package muster.client.model;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import muster.client.MemoryCluster;
import muster.client.MemoryImports;
import muster.client.MemoryUnit;
import muster.client.model.DepotTruth.Entered;
import muster.client.model.DepotTruth.Ledger;
import muster.client.model.DepotTruth.Move;
import muster.client.sheet.ImportRequest;
import muster.client.sheet.Importer;
import muster.client.sheet.TableFile;
import muster.proof.log.Op;

/** A spreadsheet of deliveries that grows and is corrected, and of which stale copies lie about. */
final class PaperLedger {
  private static final String SHEET = "ledger";

  private final Path file;
  private final MemoryCluster cluster;
  private final Random random;
  private final List<List<Entered>> editions = new ArrayList<>();
  private final Map<List<Entered>, Integer> madeAt = new HashMap<>();
  private final Map<Move, Long> times = new HashMap<>();

  PaperLedger(Path folder, MemoryCluster cluster, Random random) {
    this.file = folder.resolve("ledger.csv");
    this.cluster = cluster;
    this.random = random;
  }

  void add(Entered row) {
    List<Entered> rows = new ArrayList<>(editions.isEmpty() ? List.of() : editions.getLast());
    rows.add(row);
    times.put(row.move(), cluster.nowMillis());
    save(rows, row.serial());
  }

  /** Mends the rows that were entered from that serial on. */
  void mend(int serial, int fromSerial) {
    if (!editions.isEmpty()) {
      save(
          editions.getLast().stream()
              .map(row ->
                  row.serial() < fromSerial
                      ? row
                      : new Entered(row.move(), row.move().amount(), row.serial()))
              .toList(),
          serial);
    }
  }

  private void save(List<Entered> rows, int serial) {
    if (madeAt.putIfAbsent(rows, serial) == null) {
      editions.add(rows);
    }
  }

  /** Null while the ledger is empty. */
  Ledger copy(boolean stale, int serial) {
    if (editions.isEmpty()) {
      return null;
    }
    List<Entered> rows = stale ? editions.get(random.nextInt(editions.size())) : editions.getLast();
    return new Ledger(rows, madeAt.get(rows), serial);
  }

  void importAt(MemoryUnit unit, Ledger copy, boolean withHub) throws IOException {
    List<String> lines = new ArrayList<>(List.of("waybill,item,crates,when"));
    for (Entered row : copy.rows()) {
      Instant when = Instant.ofEpochMilli(times.get(row.move()));
      lines.add("%s,water,%d,%s".formatted(row.move().handle(), row.amount(), when));
    }
    ImportRequest request =
        request()
            .op(Op.ADD)
            .key("item")
            .value("crates")
            .time("when")
            .nameBy("waybill")
            .totals(ImportRequest.Treatment.KEEP)
            .newVersion(true);
    TableFile saved = new TableFile(Files.write(file, lines), "ledger.csv", unit.nowMillis());
    MemoryImports.runAccepting(importer(unit, withHub), request, saved);
  }

  void undoAt(MemoryUnit unit, boolean withHub) throws IOException {
    importer(unit, withHub).undo(request(), null);
  }

  private static ImportRequest request() {
    return new ImportRequest(Depot.WATER.kind()).sheet(SHEET);
  }

  private Importer importer(MemoryUnit unit, boolean withHub) throws IOException {
    return MemoryImports.at(unit, withHub ? cluster : null, random);
  }
}
