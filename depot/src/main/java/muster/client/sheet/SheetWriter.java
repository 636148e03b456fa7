package muster.client.sheet;

import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.client.sheet.ImportPlan.Write;
import muster.proof.crypto.Hash;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.OldImport;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import org.jspecify.annotations.Nullable;

/**
 * Makes the records of a sheet's version: the rows that the log lacks, and then the sheet record
 * that makes them count. Until that arrives, the earlier version counts whole.
 */
record SheetWriter(KnownImports known, List<Long> holders, long nowMillis, RandomGenerator random) {
  /** A change to one row has its part written again, so a large sheet has many. */
  static final int MAX_NEW_PARTS = 128;

  private static final int LEAST_PART_ROWS = 100;

  /** The value of a sheet record, which is for people. */
  private record Label(String file, long rows, @Nullable BigInteger total) {}

  /**
   * The records of a version, given the rows to write and the parts that have the others.
   *
   * @param copy whether it stands beside another unit's import of that version, and ends nothing
   */
  Iterator<FieldRecord> version(
      String kind,
      Write plan,
      Hash version,
      CheckedRows rows,
      PendingRows pending,
      boolean copy,
      boolean separate)
      throws IOException {
    // A count that is written again is one that no later count has seen.
    int leastRows = rows.description().op() == Op.COUNT ? 1 : LEAST_PART_ROWS;
    long count = pending.toWrite.size();
    long partRows = Math.max(leastRows, Math.ceilDiv(count, MAX_NEW_PARTS));
    List<Hash> added =
        Stream.generate(() -> Hash.random(random)).limit(Math.ceilDiv(count, partRows)).toList();
    List<Hash> parts = Stream.concat(pending.keptParts.stream(), added.stream()).toList();
    Description about = pending.description;
    List<KnownImport> heads = known.headsOf(kind, plan.sheet());
    Set<Integer> sample = new LinkedHashSet<>();

    if ((separate && !rows.sample().isEmpty())
        || heads.stream().anyMatch(KnownImport::isSeparate)) {
      sample.add(0);
    }
    sample.addAll(rows.sample());
    heads.forEach(head -> sample.addAll(head.content().sample()));
    KnownImport replaced = plan.replaced();
    boolean otherKind = replaced != null && replaced.old() && !replaced.kind().equals(kind);

    List<FieldRecord> last = new ArrayList<>();
    if (replaced != null && otherKind && !replaced.undoes()) {
      last.add(undo(replaced));
    }
    SheetVersion content =
        new SheetVersion(
            version,
            parts,
            follows(endedBy(kind, plan.sheet(), replaced), version),
            otherKind ? List.of() : oldImports(replaced),
            plan.unnamed(),
            sample.stream().limit(CheckedRows.SAMPLE_FINGERPRINTS).toList());
    last.add(record(kind, plan.sheet(), content, replaced, about, rows.total(), !copy));
    if (replaced != null
        && replaced.hasGivenName()
        && !replaced.undoes()
        && !(replaced.kind().equals(kind) && replaced.sheet().equals(plan.sheet()))) {
      // Or an earlier version that another unit imported would count again under the old name.
      Description moved =
          Description.ofUndo(
              replaced.about().seed(), KnownImport.idOf(kind, plan.sheet(), version));
      last.add(undo(replaced.kind(), replaced.sheet(), null, moved));
    }
    last.addAll(pending.endings);
    Iterator<TableRow> unwritten = pending.toWrite.iterator();
    Iterator<FieldRecord> ending = last.iterator();
    long[] written = {0};
    return new ComingRows<>(
        () -> {
          if (!unwritten.hasNext()) {
            return ending.hasNext() ? ending.next() : null;
          }
          TableRow row = unwritten.next();
          SheetRow part = new SheetRow(plan.sheet(), added.get((int) (written[0]++ / partRows)));
          return rows.record(row, Details.NONE.withName(row.name()).withRow(part));
        },
        FieldRecord::encodedSize);
  }

  /** The record that takes an import back. */
  FieldRecord undo(KnownImport target) throws IOException {
    String sheet = target.old() ? ImportPlanner.MADE_NAME + target.id() : target.sheet();
    return undo(target.kind(), sheet, target, Description.UNDO);
  }

  /** The same for any version of a sheet, known or not. */
  FieldRecord undo(String kind, String sheet, @Nullable KnownImport target, Description about)
      throws IOException {
    List<Hash> follows = follows(known.headsOf(kind, sheet), Hash.ZERO);
    // A version that follows one undo must not pass for following another.
    Hash version = Hash.random(random);
    SheetVersion content =
        new SheetVersion(version, List.of(), follows, oldImports(target), false, List.of());
    return record(kind, sheet, content, target, about, null, true);
  }

  private FieldRecord record(
      String kind,
      String sheet,
      SheetVersion content,
      @Nullable KnownImport replaced,
      Description about,
      @Nullable BigInteger total,
      boolean supersedes)
      throws IOException {
    List<KnownImport> ended = endedBy(kind, sheet, replaced);
    long millis =
        ended.stream()
            .mapToLong(head -> Math.min(head.timeMillis(), Long.MAX_VALUE - 1) + 1)
            .reduce(nowMillis, Math::max);
    return FieldRecord.of(
        kind,
        sheet,
        Op.SHEET,
        millis,
        "",
        supersedes
            ? ended.stream().map(head -> RecordId.parse(head.identity())).distinct().toList()
            : List.of(),
        ApiJson.MAPPER.writeValueAsBytes(new Label(about.file(), about.rows(), total)),
        ApiJson.MAPPER.writeValueAsBytes(about),
        Details.NONE.withSheet(content));
  }

  /** The heads of a sheet, and of the one that it renames. */
  private List<KnownImport> endedBy(String kind, String sheet, @Nullable KnownImport replaced) {
    List<KnownImport> ended = new ArrayList<>(known.headsOf(kind, sheet));
    if (replaced != null && !replaced.old()) {
      ended.addAll(known.headsOf(replaced.kind(), replaced.sheet()));
    }
    return ended;
  }

  /** The versions that a new one follows, newest first. If it is among them, it is a return. */
  private static List<Hash> follows(List<KnownImport> heads, Hash version) {
    Set<Hash> versions = new LinkedHashSet<>();
    for (KnownImport head : heads.reversed()) {
      if (!head.content().version().equals(version)) {
        versions.add(head.content().version());
      }
      versions.addAll(head.content().follows());
    }
    return versions.stream().limit(KnownImports.MAX_EARLIER).toList();
  }

  /** A carry by an earlier release may have left an import's rows in several logs. */
  private List<OldImport> oldImports(@Nullable KnownImport replaced) {
    return replaced == null || !replaced.old() || replaced.undoes()
        ? List.of()
        : holders.stream().map(holder -> new OldImport(holder, replaced.id())).toList();
  }
}
