package muster.lab.drill;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import muster.hub.store.Store;
import muster.io.folder.ClusterPlan;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;

/** A unit's whole log, made of incompressible records of 300 to 1,300 bytes, and signed. */
record MadeLog(String unitName, Run run) {
  static MadeLog of(ClusterPlan plan, int unit, int bytes) {
    return of(plan, unit, bytes, unit);
  }

  /** Another seed gives another branch of the same log. */
  static MadeLog of(ClusterPlan plan, int unit, int bytes, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<FieldRecord> records = new ArrayList<>();
    for (int made = 0; made < bytes; made += records.getLast().encodedSize()) {
      byte[] blob = new byte[random.nextInt(300, 1_300)];
      random.nextBytes(blob);
      byte[] value = Integer.toString(records.size()).getBytes(UTF_8);
      records.add(FieldRecord.of("drill", "k", Op.LOG, made, "", List.of(), value, blob));
    }
    return of(plan, unit, records);
  }

  static MadeLog of(ClusterPlan plan, int unit, List<FieldRecord> records) {
    Roster roster = plan.roster();
    Peaks peaks = Peaks.EMPTY.appendAll(FieldRecord.leafHashes(records));
    Entry entry = Entry.of(roster.units().get(unit).id(), peaks);
    Head head = Head.sign(roster.cluster(), plan.keyOf("u" + unit), entry, plan.timeMillis());
    return new MadeLog("u" + unit, new Run(0, null, records, Seal.of(head)));
  }

  Entry entry() {
    return run.head().entry();
  }

  /** Writes it straight into a store that no hub is using. */
  void writeTo(Store store) {
    store.append(null, 0, run.records(), run.seal(), run.head().root());
    while (store.commit()) {
      store.maintain();
    }
  }
}
