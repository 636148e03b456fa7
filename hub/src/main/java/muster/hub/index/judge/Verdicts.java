package muster.hub.index.judge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.hub.index.format.FactLabel;
import muster.hub.index.format.Group;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Slot;
import muster.hub.index.format.Superseder;
import muster.hub.index.format.Trait;
import muster.hub.index.scope.Scope;
import muster.proof.codec.Bytes;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Report.Status;
import muster.proof.merge.Restatement;
import muster.proof.merge.Withdrawals;
import org.jspecify.annotations.Nullable;

/**
 * The status of single records at a frontier, and what supersedes them. It looks at other records
 * only through its {@link LinkResolver}, so a verdict can be kept with its {@link Dependencies}.
 */
public final class Verdicts {
  /** Which superseders to heed. It is a value, by which findings are remembered. */
  public interface Heed {
    boolean heeds(Superseder by, long writer, Verdicts verdicts);
  }

  /** Those that go by the units alone. */
  public enum ByUnit implements Heed {
    ANY,
    OTHER;

    @Override
    public boolean heeds(Superseder by, long writer, Verdicts verdicts) {
      return this == ANY || by.unit() != writer;
    }
  }

  private record Original(RecordId id, Bytes series, Heed heed) {}

  private final QuerySource source;
  private final Scope scope;
  private final LinkResolver tracer;

  /** With no dependencies given, it notes none. */
  Verdicts(QuerySource source, Scope scope, @Nullable Dependencies dependencies) {
    this.source = source;
    this.scope = scope;
    this.tracer = new LinkResolver(source, scope, dependencies);
  }

  public QuerySource source() {
    return source;
  }

  public LinkResolver tracer() {
    return tracer;
  }

  public Status statusOf(Posting record) {
    Status status = statusByItself(record);
    return status == Status.COUNTED && !record.address().equals(holderOfNameOf(record))
        ? Status.DUPLICATE
        : status;
  }

  public boolean counts(Posting record) {
    return statusOf(record) == Status.COUNTED;
  }

  /** Whether it is not denied, excluded or a repeat. */
  public boolean stands(Posting record) {
    return !record.has(Trait.REPEAT) && tracer.stands(record);
  }

  /** Its status but for its name. */
  public Status statusByItself(Posting record) {
    if (scope.denies(record)) {
      return Status.DENIED;
    }
    if (record.position() >= scope.standingEnd(record.segment())) {
      return Status.EXCLUDED;
    }
    if (!stands(record)) {
      return Status.REPEAT;
    }
    if (isSpareCopy(record)) {
      return Status.DUPLICATE;
    }
    return isLeftOut(record.series(), record.group())
            || isRemoved(record)
            || FormReader.isReadAgain(record, this)
        ? Status.VOID
        : Status.COUNTED;
  }

  /** Whether its batch is void. */
  public boolean isLeftOut(byte[] series, Group group) {
    return SheetReader.leavesOut(this, series, group, null);
  }

  /** Whether another record with its identity counts in its place. */
  boolean isSpareCopy(Posting record) {
    RecordId origin = originOf(record);
    return origin != null
        && anyWithIdentity(
            record.series(),
            origin,
            one ->
                !one.has(Trait.COPY)
                    || source.idOrder().compare(one.address(), record.address()) < 0);
  }

  /** The record that counts for the name of this one, which is counted by itself. */
  public RecordAddress holderOfNameOf(Posting record) {
    if (!isFlagged(record) || !sharesItsName(record)) {
      return record.address();
    }
    return Objects.requireNonNull(holderOf(record.series(), nameOf(record)));
  }

  /** The record that counts for a name, if one does. */
  public @Nullable RecordAddress holderOf(byte[] series, String name) {
    FactLabel label = FactLabel.ofName(series, name);
    return tracer
        .remembering(
            label,
            own -> own.firstWith(series, label, false).or(() -> own.firstWith(series, label, true)))
        .orElse(null);
  }

  private Optional<RecordAddress> firstWith(byte[] series, FactLabel name, boolean leftBehind) {
    return tracer
        .firstOnEachSegment(
            series,
            name,
            one ->
                statusByItself(one) == Status.COUNTED
                    && sharesItsName(one)
                    && isLeftBehind(one) == leftBehind)
        .stream()
        .min(source.idOrder());
  }

  /** Whether it is an add of 0 that stays where an amount has moved to another name. */
  public boolean isLeftBehind(Posting record) {
    return record.has(Trait.ZERO)
        && FactsAtCount.supersedesAny(
            record,
            this,
            add ->
                isCorrectedBy(add, record)
                    && anySuperseding(
                        add,
                        by ->
                            Withdrawals.isRenamedBy(
                                source.read(add.address()), source.read(by.address()))));
  }

  /** Whether an add is void, and has the name and series of a record that supersedes it. */
  private boolean isCorrectedBy(Posting add, Posting superseder) {
    return statusByItself(add) == Status.VOID && !isOfAnotherFact(add, superseder.address());
  }

  private boolean isOfAnotherFact(Posting add, RecordAddress by) {
    return Withdrawals.isByAnotherFact(source.read(add.address()), source.read(by));
  }

  /** Whether a standing record of the series with that identity passes a test. */
  public boolean anyWithIdentity(byte[] series, RecordId identity, Predicate<Posting> test) {
    Posting original = tracer.find(series, identity);
    return (original != null
            && !original.has(Trait.COPY)
            && stands(original)
            && test.test(original))
        || anyCopyOf(series, identity, test);
  }

  /** Whether a standing copy of that record in the series passes a test. */
  public boolean anyCopyOf(byte[] series, RecordId origin, Predicate<Posting> test) {
    return anyCopyOrMasked(
        series,
        origin,
        (stated, wanted) ->
            tracer.anyWithOrigin(series, stated, false, copy -> stands(copy) && wanted.test(copy)),
        test);
  }

  /** The same for any copy in the frontier that is not denied. */
  boolean anyCopyAtAll(byte[] series, RecordId origin, Predicate<Posting> test) {
    return anyCopyOrMasked(
        series, origin, (stated, wanted) -> tracer.anyCopyAtAll(series, stated, wanted), test);
  }

  /** Searches the copies that state that origin, and those whose masked one stands for it. */
  private boolean anyCopyOrMasked(
      byte[] series,
      RecordId origin,
      BiPredicate<RecordId, Predicate<Posting>> search,
      Predicate<Posting> test) {
    if (search.test(origin, test)) {
      return true;
    }
    Predicate<Posting> wanted = copy -> origin.equals(originOf(copy)) && test.test(copy);
    return !origin.isMasked()
        && source.relations().originsAt(series, Slot.of(origin), true).stream()
            .anyMatch(masked -> search.test(masked, wanted));
  }

  public boolean isSuperseded(Posting record) {
    return isSuperseded(record, ByUnit.ANY);
  }

  /** Whether a record is superseded, or the report that it restates. */
  public boolean isSuperseded(Posting record, Heed heed) {
    long unit = scope.unitOf(record.segment());
    if (anySuperseding(record, by -> heed.heeds(by, unit, this))) {
      return true;
    }
    RecordId original = record.has(Trait.RESTATES) ? originalAt(record.address()) : null;
    if (original == null) {
      return false;
    }
    Bytes series = Bytes.of(record.series());
    return tracer
        .remembering(
            new Original(original, series, heed),
            own ->
                Optional.of(record.address())
                    .filter(_ -> own.isSupersededFrom(original, series, heed)))
        .isPresent();
  }

  /** A unit chooses the length of a chain of restatements, so it stops at one that is known. */
  private boolean isSupersededFrom(RecordId first, Bytes series, Heed heed) {
    for (RecordId id = first; id != null; id = originalAt(tracer.find(id))) {
      LinkResolver.Finding known = tracer.recall(new Original(id, series, heed));
      if (known != null) {
        return known.found().isPresent();
      }
      long writer = id.unit();
      if (tracer.anySuperseding(
          id,
          new LinkResolver.Target(series, Op.SET, writer, false),
          by -> heed.heeds(by, writer, this))) {
        return true;
      }
    }
    return false;
  }

  /** Whether a standing record that passes a test supersedes it, its origin or a copy. */
  public boolean anySuperseding(Posting record, Predicate<Superseder> test) {
    if (tracer.anySuperseding(record.address(), record, test)) {
      return true;
    }
    if (!isFlagged(record)) {
      return false;
    }
    Predicate<RecordId> isListed = id -> tracer.anySuperseding(id, tracer.targetOf(record), test);
    if (originsOf(record).anyMatch(isListed)) {
      return true;
    }
    Predicate<Posting> superseded =
        copy ->
            tracer.anySuperseding(copy.address(), record, test)
                || Stream.ofNullable(statedOriginOf(copy))
                    .filter(RecordId::isMasked)
                    .anyMatch(isListed);
    return source.relations().hasOrigins(record.series())
        && anyCopyAtAll(record.series(), identityOf(record), superseded);
  }

  /** Whether it is superseded by its id or its stated origin. */
  public boolean isPlainlySuperseded(Posting record) {
    return Stream.of(source.idAt(record.address()), statedOriginOf(record))
        .filter(Objects::nonNull)
        .anyMatch(id -> tracer.anySuperseding(id, tracer.targetOf(record), _ -> true));
  }

  /** The records that have the right to supersede it and list it, whether or not they stand. */
  public List<Superseder> superseding(Posting record) {
    List<Superseder> all = new ArrayList<>();
    var _ =
        anySuperseding(
            record,
            by -> {
              all.add(by);
              return false;
            });
    return all;
  }

  /** Whether others may bear on it. One that is not flagged is alone with its name and identity. */
  public boolean isFlagged(Posting record) {
    long unit = scope.unitOf(record.segment());
    return record.flagged()
        || source
            .relations()
            .isFlagged(record.series(), unit, record.position(), record.position());
  }

  /** For a masked one, the identity for which it stands. */
  public @Nullable RecordId originOf(Posting record) {
    RecordId stated = statedOriginOf(record);
    return stated == null ? null : new MaskedOrigins(this).resolve(record.series(), stated);
  }

  /** Its id and origins, by any of which another record may mean it. */
  Stream<RecordId> idsOf(Posting record) {
    return Stream.concat(Stream.of(source.idAt(record.address())), originsOf(record));
  }

  private Stream<RecordId> originsOf(Posting record) {
    return Stream.of(originOf(record), statedOriginOf(record)).filter(Objects::nonNull).distinct();
  }

  private @Nullable RecordId statedOriginOf(Posting record) {
    return record.has(Trait.COPY) ? source.read(record.address()).details().origin() : null;
  }

  public RecordId identityOf(Posting record) {
    RecordId origin = originOf(record);
    return origin != null ? origin : source.idAt(record.address());
  }

  public String nameOf(Posting record) {
    return record.has(Trait.NAMED) ? source.read(record.address()).details().name() : "";
  }

  private boolean sharesItsName(Posting record) {
    return record.has(Trait.NAMED)
        && (record.isAdd() || (IndexKeys.opOf(record.series()) == Op.LOG && !isSuperseded(record)));
  }

  private boolean isRemoved(Posting record) {
    return record.isAdd()
        && isFlagged(record)
        && anySuperseding(
            record, by -> by.removes() && Arrays.equals(by.series(), record.series()));
  }

  private @Nullable RecordId originalAt(@Nullable RecordAddress address) {
    return address == null ? null : Restatement.originalOf(source.read(address));
  }
}
