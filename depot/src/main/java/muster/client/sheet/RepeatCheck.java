package muster.client.sheet;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.client.sheet.ImportRequest.Treatment;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;

/** A file is called already imported only if that import has had the effect that this one would. */
record RepeatCheck(ImportJob job, CheckedRows rows) {
  enum Remedy {
    NONE,

    /** The rows are written, in place of whatever the sheet has. */
    WRITE,

    /**
     * The same, under a version of their own: the keys and amounts are equal, but the rows are not.
     */
    WRITE_AS_OTHER_VERSION,

    /** Only other units have the rows, and a read does not show whether they are saved. */
    COPY
  }

  /** The import must stand. */
  Remedy remedyFor(KnownImport same) throws IOException {
    if (rows.description().byName() && !rows.hashes.areThoseOf(same)) {
      // It has these cells, but under other names or none.
      return Remedy.WRITE;
    }
    if (same.old()) {
      return job.own.lackRowsOf(same) ? Remedy.WRITE : Remedy.NONE;
    }
    if (job.request.separate
        && job.request.sheet != null
        && !rows.sample().isEmpty()
        && !same.isSeparate()) {
      // Hubs may have taken it for another sheet under a second name.
      return Remedy.WRITE_AS_OTHER_VERSION;
    }
    if (job.request.sheet != null
        && job.request.op == Op.ADD
        && !rows.description().byName()
        && !same.about().byName()
        && !rows.contents().contains(same.about().content())) {
      // Only their other cells tell rows with no names apart.
      return Remedy.WRITE_AS_OTHER_VERSION;
    }
    List<KnownImport> heads = job.known.headsOf(same.kind(), same.sheet());
    if ((same.about().leftOut() > 0 && job.request.older != Treatment.SKIP)
        || job.own.lackRowsOf(same)
        || isWithdrawnInVain(same)
        || haveDeniedRow(heads)) {
      return Remedy.WRITE;
    }
    List<Long> holders = job.own.holders();
    return heads.stream().anyMatch(head -> head.end() > 0 || holders.contains(head.writer()))
        ? Remedy.NONE
        : Remedy.COPY;
  }

  /** Whether a record that is no sheet record supersedes it, which leaves its rows in doubt. */
  private boolean isWithdrawnInVain(KnownImport version) throws IOException {
    if (job.hub == null) {
      return false;
    }
    Keys sheet = Keys.one(version.kind(), version.sheet());
    Set<RecordId> candidates = new HashSet<>();
    job.hub.visitVersions(sheet, one -> candidates.add(one.id()));
    boolean[] found = {false};
    job.hub.visitHistory(
        sheet, one -> found[0] |= one.superseded() && candidates.contains(one.id()));
    return found[0];
  }

  private boolean haveDeniedRow(List<KnownImport> heads) throws IOException {
    if (heads.stream().allMatch(head -> job.own.unit().roster().grants(head.writer()) == null)) {
      return false;
    }
    RowOwners owners = new RowOwners(heads);
    boolean[] found = {false};
    job.own.visitKept((record, position) ->
        found[0] |= owners.indexOf(record) >= 0 && !job.own.isGranted(record, position));
    if (job.hub != null) {
      job.hub.visitHistory(
          Keys.all(job.request.kind),
          one -> found[0] |= one.isDenied() && owners.indexOf(one.toRecord()) >= 0);
    }
    return found[0];
  }
}
