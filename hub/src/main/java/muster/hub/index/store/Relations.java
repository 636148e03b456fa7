package muster.hub.index.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.hub.index.format.FactLabel;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.RecordLink;
import muster.hub.index.format.Slot;
import muster.proof.crypto.Hash;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * One read's cursors over the flags and the {@link RecordLink}s. Each opens when it is first used.
 */
public final class Relations implements AutoCloseable {
  /** Asks once about a series, for as long as no other comes between. */
  private static final class LastAnswer {
    private final Predicate<byte[]> question;
    private byte[] series = {};
    private boolean answer;

    LastAnswer(Predicate<byte[]> question) {
      this.question = question;
    }

    boolean test(byte[] asked) {
      if (!Arrays.equals(asked, series)) {
        answer = question.test(asked);
        series = asked;
      }
      return answer;
    }
  }

  private final BufferedStore store;

  /** By the first byte of the keys, since each kind of key is mostly asked for in order. */
  private final Map<Byte, SkippingCursor> seekers = new HashMap<>();

  private final LastAnswer flags = new LastAnswer(series -> hasKeys(IndexKeys.flags(series)));
  private final LastAnswer origins =
      new LastAnswer(series -> hasKeys(IndexKeys.labelled(FactLabel.ofAnyOrigin(series))));
  private @Nullable Boolean hasFlagsOfUnknownSeries;

  public Relations(BufferedStore store) {
    this.store = store;
  }

  public boolean hasFlags(byte[] series) {
    return flags.test(series);
  }

  /** Whether a series has a copy, or a count that includes a record by its id. */
  public boolean hasOrigins(byte[] series) {
    return origins.test(series);
  }

  /** The masked ids at a slot, or the others, that any copy or count of the series states. */
  public List<RecordId> originsAt(byte[] series, Slot slot, boolean masked) {
    if (!hasOrigins(series)) {
      return List.of();
    }
    byte[] prefix = IndexKeys.labelled(FactLabel.ofOriginsAt(series, slot));
    List<RecordId> found = new ArrayList<>(0);
    byte[] key = seekerFor(prefix).moveTo(prefix);
    while (key != null && IndexKeys.startsWith(key, prefix)) {
      RecordId id = new RecordId(slot.unit(), slot.position(), Hash.fromBytes(key, prefix.length));
      if (id.isMasked() == masked) {
        found.add(id);
      }
      key = seekerFor(prefix).moveTo(IndexKeys.pastLabelled(FactLabel.ofOrigin(series, id)));
    }
    return found;
  }

  /**
   * Whether others may bear on a unit's records of a series between two positions. If not, those
   * are judged by their traits and batch alone, at every frontier.
   */
  public boolean isFlagged(byte[] series, long unit, long first, long last) {
    return hasFlags(series) && hasFlagIn(series, unit, first, last);
  }

  /** The same, or a record of another series that came before them may supersede them. */
  public boolean mayBeFlagged(byte[] series, long unit, long first, long last) {
    return isFlagged(series, unit, first, last)
        || (hasFlagsOfUnknownSeries() && hasFlagIn(IndexKeys.unknownSeries(), unit, first, last));
  }

  /** The ids at a slot that any record lists as superseded. */
  public Stream<RecordId> listedAt(Slot slot) {
    return Stream.iterate(
        nextListed(slot, IndexKeys.superseded(slot)),
        Objects::nonNull,
        id -> nextListed(slot, IndexKeys.link(IndexKeys.superseded(id), Integer.MAX_VALUE, 0)));
  }

  private @Nullable RecordId nextListed(Slot slot, byte[] from) {
    byte[] prefix = IndexKeys.superseded(slot);
    byte[] key = seekerFor(prefix).moveTo(from);
    return key != null && IndexKeys.startsWith(key, prefix)
        ? new RecordId(slot.unit(), slot.position(), Hash.fromBytes(key, prefix.length))
        : null;
  }

  public boolean hasKeys(byte[] prefix) {
    byte[] key = seekerFor(prefix).moveTo(prefix);
    return key != null && IndexKeys.startsWith(key, prefix);
  }

  /** The first link under a prefix that is at or after an address. */
  public @Nullable RecordLink next(byte[] prefix, int segment, long position) {
    SkippingCursor seeker = seekerFor(prefix);
    byte[] key = seeker.moveTo(IndexKeys.link(prefix, segment, position));
    return key != null && IndexKeys.startsWith(key, prefix)
        ? RecordLink.decode(seeker.value())
        : null;
  }

  @Override
  public void close() {
    seekers.values().forEach(SkippingCursor::close);
  }

  public boolean hasFlagsOfUnknownSeries() {
    if (hasFlagsOfUnknownSeries == null) {
      hasFlagsOfUnknownSeries = hasKeys(IndexKeys.flags(IndexKeys.unknownSeries()));
    }
    return hasFlagsOfUnknownSeries;
  }

  private boolean hasFlagIn(byte[] series, long unit, long first, long last) {
    byte[] from = IndexKeys.flag(series, new Slot(unit, first));
    byte[] key = seekerFor(from).moveTo(from);
    return key != null
        && Arrays.compareUnsigned(key, IndexKeys.flag(series, new Slot(unit, last))) <= 0;
  }

  private SkippingCursor seekerFor(byte[] key) {
    return seekers.computeIfAbsent(key[0], _ -> new SkippingCursor(store.cursor()));
  }
}
