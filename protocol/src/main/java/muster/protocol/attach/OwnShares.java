package muster.protocol.attach;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.cache.BoundedCache;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.protocol.share.Coding;
import muster.protocol.share.ShareName;
import muster.protocol.stripe.ReedSolomon;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * This hub's shares. Each file has the length and the hash of a header, that header, and one column
 * of each stripe. A share that fails a read or a check is kept, since it may be the last copy of
 * something. But it is not listed or signed for, so peers see a lack, and send a sound one.
 */
final class OwnShares {
  /** The most codings of one file that a hub tells of. */
  static final int MAX_OF_A_FILE = 64;

  private static final long SPREADING_MILLIS = 15_000;
  private static final long SCRUB_REST_MILLIS = 50;
  private static final int ALWAYS_READ_STRIPES = 32;
  private static final int HEADER = -1;
  private static final int PREFIX_BYTES = Long.BYTES + Hash.BYTES;

  /** A share's header. */
  record Header(int column, Coding coding) {
    byte[] toBytes() {
      Encoder out = new Encoder().u8(1).varint(column);
      coding.write(out);
      return new Encoder().i64(out.size()).hash(Hash.of(out)).raw(out.toByteArray()).toByteArray();
    }

    private static Header read(Decoder in) {
      in.version(1, "a share");
      return new Header(in.count(ReedSolomon.MAX_SHARDS), Coding.read(in));
    }

    long diskBytes() {
      return OwnShares.diskBytes(coding.file().size(), coding.needed());
    }
  }

  /** What last failed in a share, and whether that was a read, which says nothing of the bytes. */
  private record Flaw(int stripe, boolean unreadable) {}

  private final Map<ShareName, Flaw> flaws = new HashMap<>();
  private final ShareContext context;
  private final ShareRoom room;
  private final BoundedCache<ShareName, Long> keptAtMillis = new BoundedCache<>(4_096);
  private final BoundedCache<ShareName, Long> checkedAtMillis = new BoundedCache<>(4_096);
  private ShareName lastScrubbed;
  private boolean scrubbing;

  OwnShares(ShareContext context, ShareRoom room) {
    this.context = context;
    this.room = room;
    this.lastScrubbed = ShareName.before(Hash.random(context.random));
  }

  /** About what a share of such a file takes on a disk of 4 KiB blocks. */
  static long diskBytes(long fileBytes, int needed) {
    return fileBytes / needed + 4_096;
  }

  List<ShareName> namesOf(Hash file) {
    return listingOf(file).names();
  }

  /** Whether an error keeps it from telling what it has of a file. */
  boolean cannotTellOf(Hash file) {
    ShareDisk.Listing listing = listingOf(file);
    return !listing.whole() || listing.names().stream().anyMatch(this::isUnreadable);
  }

  private ShareDisk.Listing listingOf(Hash file) {
    return context.disk.shares(ShareName.before(file), file, MAX_OF_A_FILE);
  }

  /** How many shares have shown a flaw. */
  int damaged() {
    return flaws.size();
  }

  boolean isDamaged(ShareName name) {
    return flaws.containsKey(name);
  }

  boolean isUnreadable(ShareName name) {
    Flaw flaw = flaws.get(name);
    return flaw != null && flaw.unreadable;
  }

  /** Reads again what has failed in a share, if anything has. */
  void retry(ShareName name) {
    Flaw flaw = flaws.get(name);
    Header header = flaw == null ? null : header(name);
    if (flaw != null && header != null && flaw.stripe != HEADER) {
      var _ = column(header, flaw.stripe);
    }
  }

  @Nullable Header header(ShareName name) {
    try {
      Header header = readHeader(name);
      checked(name, HEADER, header != null);
      return header;
    } catch (IOException _) {
      flaws.put(name, new Flaw(HEADER, true));
      return null;
    }
  }

  /** Whether this hub has the very column that today's roster gives it. */
  boolean keeps(ShareName name) {
    retry(name);
    Header header = header(name);
    return header != null
        && !isDamaged(name)
        && header.coding.fits(context.roster)
        && header.column == context.keepers(name).columnOf(context.self);
  }

  /**
   * The same, after checking every column. A long share that has just been checked is not read
   * again.
   */
  boolean keepsSound(ShareName name) {
    Header header = keeps(name) ? header(name) : null;
    if (header == null) {
      return false;
    }
    int stripes = header.coding.stripes();
    if (stripes > ALWAYS_READ_STRIPES
        && (isSpreading(name) || isRecent(checkedAtMillis.get(name)))) {
      return true;
    }
    checkedAtMillis.put(name, context.millis);
    return IntStream.range(0, stripes).allMatch(stripe -> column(header, stripe) != null);
  }

  byte @Nullable [] column(Header header, int stripe) {
    Coding coding = header.coding;
    if (stripe >= coding.stripes()) {
      return null;
    }
    long offset = header.toBytes().length + coding.shareOffset(stripe);
    try {
      byte[] bytes = context.disk.read(coding.name(), offset, coding.stripe(stripe).columnBytes());
      boolean sound = bytes != null && coding.hasColumn(stripe, header.column, bytes);
      checked(coding.name(), stripe, sound);
      return sound ? bytes : null;
    } catch (IOException _) {
      flaws.put(coding.name(), new Flaw(stripe, true));
      return null;
    }
  }

  /** Makes a whole draft a share, and says whether that is synced. */
  boolean commit(String draft, Header header) {
    boolean replaces = namesOf(header.coding.file().hash()).contains(header.coding.name());
    boolean synced = context.disk.commit(draft, header.coding.name());
    if (synced) {
      flaws.remove(header.coding.name());
      room.add(header.coding.attached().unit(), replaces ? 0 : header.diskBytes());
      keptAtMillis.put(header.coding.name(), context.millis);
    }
    return synced;
  }

  /** Whether it came so lately that hubs which lack theirs may be about to get them. */
  boolean isSpreading(ShareName name) {
    return isRecent(keptAtMillis.get(name));
  }

  private boolean isRecent(@Nullable Long atMillis) {
    return atMillis != null && context.millis - atMillis < SPREADING_MILLIS;
  }

  /** Slowly reads all of the share whose turn it is, unless another is being read. */
  void scrubNext() {
    if (!scrubbing) {
      Stream.of(lastScrubbed, ShareName.LEAST)
          .flatMap(after -> context.disk.shares(after, 1).names().stream())
          .findFirst()
          .ifPresent(name -> {
            lastScrubbed = name;
            scrubFrom(name, 0);
          });
    }
  }

  private void scrubFrom(ShareName name, int stripe) {
    Header header = header(name);
    scrubbing =
        header != null && column(header, stripe) != null && stripe + 1 < header.coding.stripes();
    if (scrubbing) {
      context.after(SCRUB_REST_MILLIS, () -> scrubFrom(name, stripe + 1));
    }
  }

  /** Says whether it is gone. */
  boolean delete(ShareName name) {
    Header header = header(name);
    if (!context.disk.delete(name)) {
      return false;
    }
    flaws.remove(name);
    if (header != null) {
      room.add(header.coding.attached().unit(), -header.diskBytes());
    }
    return true;
  }

  private @Nullable Header readHeader(ShareName name) throws IOException {
    byte[] prefix = context.disk.read(name, 0, PREFIX_BYTES);
    if (prefix == null) {
      return null;
    }
    int length = Math.clamp(new Decoder(prefix).i64(), 0, Wire.MAX_FRAME_BYTES);
    byte[] bytes = context.disk.read(name, PREFIX_BYTES, length);
    Header header =
        bytes != null && Hash.of(bytes).equals(Hash.fromBytes(prefix, Long.BYTES))
            ? ShareContext.parse(bytes, Header::read)
            : null;
    return header != null && header.coding.name().equals(name) ? header : null;
  }

  private void checked(ShareName name, int stripe, boolean sound) throws IOException {
    if (sound) {
      flaws.computeIfPresent(name, (_, flaw) -> flaw.stripe == stripe ? null : flaw);
    } else if (context.disk.read(name, 0, 0) == null) {
      flaws.remove(name);
    } else {
      flaws.put(name, new Flaw(stripe, false));
    }
  }
}
