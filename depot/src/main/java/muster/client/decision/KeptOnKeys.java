package muster.client.decision;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.api.Words;
import muster.api.secret.KeptOpener;
import muster.client.decision.LaterRecords.Later;
import muster.client.outbox.KeptRecords;
import muster.client.unit.UnitFolder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Report;
import muster.proof.merge.Series;

/** What one pass over a unit's outbox finds for some keys: its records, and its last decisions. */
final class KeptOnKeys implements KeptRecords.Walker {
  /** A hub only gains records, and a complete read has all that an earlier one had saved. */
  private record Reader(Item item, boolean judged, String cutOffHub) {}

  private record Decided(FieldRecord record, List<Report> parts) {}

  private final UnitFolder folder;
  private final List<Item> items;
  private final KeptOpener opener;
  private final List<Later> records = new ArrayList<>();
  private final Map<Reader, Decided> lastDecisions = new HashMap<>();
  private List<Report> parts = new ArrayList<>();
  private long unbrokenFrom;

  KeptOnKeys(UnitFolder folder, Entry end, List<Item> items) throws IOException {
    this.folder = folder;
    this.items = items;
    this.opener = new KeptOpener(folder.key(), folder.roster());
    KeptRecords.walk(folder.disk(), end.unit(), end.size(), this);
  }

  @Override
  public void record(FieldRecord record, RecordId id) {
    if (!record.supersedes().isEmpty() || items.stream().anyMatch(item -> isOn(item, record))) {
      records.add(new Later(id, record.detached()));
    } else if (record.kind().equals(Decision.KIND)) {
      noteDecision(record, id);
    }
  }

  @Override
  public void gap(long to, boolean trimmed) {
    unbrokenFrom = Math.max(unbrokenFrom, to);
  }

  private static boolean isOn(Item item, FieldRecord record) {
    return record.op() == Op.SHEET
        ? item.keys().kind().equals(record.kind())
        : isOn(item, Series.of(record));
  }

  private static boolean isOn(Item item, Series series) {
    return item.keys().contains(series) || item.keys().resembles(series);
  }

  private void noteDecision(FieldRecord record, RecordId id) {
    FieldRecord plain = opener.open(record);
    if (plain == null) {
      // It is sealed to others, or erased, and its proof may have shown anything on any key.
      Decision clear = Decision.parse(record.value());
      if (clear != null && !Decision.UNREAD.equals(clear.status())) {
        gap(id.position() + 1, false);
      }
      return;
    }
    Decision made = Decision.parse(plain.value());
    if (made == null || made.hub() == null) {
      if (ProofParts.isOne(Report.of(id, record, false, Report.Status.COUNTED, false))) {
        parts.add(Report.of(id, record, true, Report.Status.COUNTED, false));
      }
      return;
    }
    parts = new ArrayList<>();
    try {
      Terms terms = Terms.of(made.ref(), made.require(), made.read(), made.take(), null, true);
      String cutOffHub = made.ageMillis() == null ? made.hub() : "";
      terms.items().stream()
          .filter(read -> items.stream().anyMatch(item -> isOn(item, read.sum())))
          .map(read -> new Reader(read, terms.judged().contains(read), cutOffHub))
          .forEach(reader -> lastDecisions.put(reader, new Decided(plain.detached(), parts)));
    } catch (IllegalArgumentException _) {
      // Any app can write a record of this kind.
    }
  }

  /** The unit can read every record from this position on. */
  long unbrokenFrom() {
    return unbrokenFrom;
  }

  /** Those on the key in any spelling, its kind's sheets, and all that supersede anything. */
  List<Later> recordsOn(Item item) {
    return records.stream()
        .filter(one -> isOn(item, one.record()) || !one.record().supersedes().isEmpty())
        .toList();
  }

  /** The record as it was written, or else as it is kept. */
  FieldRecord opened(FieldRecord record) {
    FieldRecord plain = opener.open(record);
    return plain == null ? record : plain;
  }

  /** What the proofs of the last decisions on the key, in any spelling, show. */
  List<Sighting> sightings(Item item, Occasion now) {
    List<Sighting> found = new ArrayList<>();
    long self = folder.self().id();
    lastDecisions.forEach((reader, decided) -> {
      try {
        Grounds grounds =
            isOn(item, reader.item.sum())
                ? DecisionRecord.groundsIn(
                    decided.record, new ProofParts(decided.parts), self, folder.roster())
                : null;
        if (grounds != null) {
          String name = "this unit's decision of " + Words.second(decided.record.timeMillis());
          Grounds signed = grounds.with(LaterRecords.NONE);
          found.addAll(
              reader.judged && reader.item.equals(item)
                  ? Sighting.in(signed, item, name, self, now)
                  : List.of(Sighting.glimpseIn(signed, reader.item, name, self)));
        }
      } catch (MalformedException _) {
        // An app wrote it, or a release that asked other questions.
      }
    });
    return found;
  }
}
