package muster.protocol.grant;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Revocation;
import muster.proof.roster.Grants;
import muster.proof.roster.QuotaCharge;
import muster.proof.roster.WriteGrant;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/** Judges one branch of a limited unit's log by the rules of spec/merge.md, a part at a time. */
final class BranchGrants {
  private static final int READ_BYTES = 256 << 10;

  /** A grant that covers the branch's first {@code size} records. */
  private record Covering(WriteGrant grant, long size) {}

  /** An id that the record at a position supersedes, and that this hub did not hold. */
  record Awaited(long position, long bytes, RecordId id) {}

  private final Holdings held;
  private final Branch branch;
  private final List<Covering> coverings = new ArrayList<>();
  private final Hash rules;

  BranchGrants(Holdings held, Branch branch, Grants grants) {
    this.held = held;
    this.branch = branch;
    coverings.add(new Covering(grants.present(), Long.MAX_VALUE));
    grants
        .ended()
        .forEach(one -> coverings.add(new Covering(one.grant(), sizeWithin(one.cutOff()))));
    Encoder out = new Encoder().list(coverings, (one, to) -> to.i64(one.size));
    grants.write(out);
    rules = Hash.of(out);
  }

  /** While this stays the same, what has been judged need not be judged again. */
  Hash rules() {
    return rules;
  }

  /**
   * Reads on toward that size from what was judged before, which must be a shorter prefix of the
   * branch.
   */
  Denials judgeMore(Denials before, long size, Consumer<Awaited> awaited) {
    long position = before.log().size();
    long bytes = before.bytes();
    LogPositions denied = before.denied();
    LogPositions supersedesDenied = before.supersedesDenied();
    for (FieldRecord record : branch.read(position, size, READ_BYTES)) {
      bytes += QuotaCharge.of(branch.unit(), record);
      if (!isGranted(position, bytes, grant -> grant.allows(branch.unit(), record))) {
        denied = denied.plus(position);
      } else if (!maySupersede(position, bytes, record.supersedes(), awaited)) {
        supersedesDenied = supersedesDenied.plus(position);
      }
      position++;
    }
    Entry judged = new Entry(branch.unit(), position, branch.rootAt(position));
    return new Denials(judged, bytes, denied, supersedesDenied);
  }

  private boolean isGranted(long position, long bytes, Predicate<WriteGrant> test) {
    for (Covering one : coverings) {
      if (position < one.size && bytes <= one.grant.quotaBytes() && test.test(one.grant)) {
        return true;
      }
    }
    return false;
  }

  /** Drops those that have come and may be superseded. It is true if one has come that may not. */
  boolean findsDenied(Collection<Awaited> awaited) {
    for (Iterator<Awaited> all = awaited.iterator(); all.hasNext(); ) {
      Awaited one = all.next();
      if (find(one.id) != null) {
        if (!maySupersede(one.position, one.bytes, List.of(one.id), _ -> {})) {
          return true;
        }
        all.remove();
      }
    }
    return false;
  }

  private boolean maySupersede(
      long position, long bytes, List<RecordId> ids, Consumer<Awaited> awaited) {
    for (RecordId id : ids) {
      FieldRecord target = find(id);
      boolean own = id.unit() == branch.unit();
      if (target == null) {
        awaited.accept(new Awaited(position, bytes, id));
      } else if (!isGranted(
          position,
          bytes,
          grant -> grant.allowsEnding(target.op(), target.kind(), target.key(), own))) {
        return false;
      }
    }
    return true;
  }

  private @Nullable FieldRecord find(RecordId id) {
    for (Branch other : held.branches(id.unit())) {
      if (id.position() < other.size() && other.holds(id.position() + 1, id.root())) {
        return other.read(id.position(), id.position() + 1, 1).getFirst();
      }
    }
    return null;
  }

  private long sizeWithin(Entry cutOff) {
    List<Branch> all = held.branches(branch.unit());
    List<Entry> entries = all.stream().map(Branch::entry).toList();
    long[] sizes =
        Revocation.sizesWithin(
            entries,
            cutOff,
            entry -> all.get(entries.indexOf(entry)).holds(cutOff.size(), cutOff.root()));
    long size = 0;
    for (int i = 0; i < sizes.length; i++) {
      size = Math.max(size, branch.sharedSize(all.get(i), sizes[i]));
    }
    // Or else the rules would change with each record of a log that grows toward the cut-off.
    return size == branch.size() && !held.holds(cutOff) ? cutOff.size() - 1 : size;
  }
}
