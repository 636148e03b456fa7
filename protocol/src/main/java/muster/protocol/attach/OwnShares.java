package muster.protocol.attach;

import java.util.List;
import java.util.stream.IntStream;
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
 * of each stripe. A share that fails a check is deleted, so that peers see the lack and mend it.
 */
final class OwnShares {
  /** The most codings of one file that a hub tells of. */
  static final int MAX_OF_A_FILE = 64;

  private static final long SPREADING_MILLIS = 15_000;
  private static final int ALWAYS_READ_STRIPES = 32;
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

    /** About what the share takes on a disk of 4 KiB blocks. */
    long diskBytes() {
      return coding.file().size() / coding.needed() + 4_096;
    }
  }

  private final ShareContext context;
  private final ShareRoom room;
  private final BoundedCache<ShareName, Long> keptAtMillis = new BoundedCache<>(4_096);

  OwnShares(ShareContext context, ShareRoom room) {
    this.context = context;
    this.room = room;
  }

  List<ShareName> namesOf(Hash file) {
    return context.disk.shares(ShareName.before(file), MAX_OF_A_FILE).stream()
        .filter(name -> name.hash().equals(file))
        .toList();
  }

  @Nullable Header header(ShareName name) {
    byte[] prefix = context.disk.read(name, 0, PREFIX_BYTES);
    byte[] bytes =
        prefix == null
            ? null
            : context.disk.read(
                name, PREFIX_BYTES, Math.clamp(new Decoder(prefix).i64(), 0, Wire.MAX_RUN_BYTES));
    Header header =
        prefix != null && bytes != null && Hash.of(bytes).equals(Hash.fromBytes(prefix, Long.BYTES))
            ? ShareContext.parse(bytes, Header::read)
            : null;
    if (header != null && header.coding.name().equals(name)) {
      return header;
    }
    discard(name);
    return null;
  }

  /** Whether this hub has the very column that today's roster gives it. */
  boolean keeps(ShareName name) {
    Header header = header(name);
    return header != null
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
    if (stripes > ALWAYS_READ_STRIPES && isSpreading(name)) {
      return true;
    }
    keptAtMillis.put(name, context.millis);
    return IntStream.range(0, stripes).allMatch(stripe -> column(header, stripe) != null);
  }

  byte @Nullable [] column(Header header, int stripe) {
    Coding coding = header.coding;
    if (stripe >= coding.stripes()) {
      return null;
    }
    long offset = header.toBytes().length + (long) stripe * coding.stripe(0).columnBytes();
    byte[] bytes = context.disk.read(coding.name(), offset, coding.stripe(stripe).columnBytes());
    if (bytes != null && coding.hasColumn(stripe, header.column, bytes)) {
      return bytes;
    }
    if (discard(coding.name())) {
      room.add(coding.attached().unit(), -header.diskBytes());
    }
    return null;
  }

  /** Makes a whole draft a share, and says whether that is synced. */
  boolean commit(String draft, Header header) {
    boolean replaces = context.disk.read(header.coding.name(), 0, 0) != null;
    boolean synced = context.disk.commit(draft, header.coding.name());
    if (synced) {
      room.add(header.coding.attached().unit(), replaces ? 0 : header.diskBytes());
      keptAtMillis.put(header.coding.name(), context.millis);
    }
    return synced;
  }

  /** Whether it came so lately that hubs which lack theirs may be about to get them. */
  boolean isSpreading(ShareName name) {
    Long at = keptAtMillis.get(name);
    return at != null && context.millis - at < SPREADING_MILLIS;
  }

  /** Reads all of a share, a stripe at a step. */
  void scrub(ShareName name, int stripe) {
    Header header = header(name);
    if (header != null && column(header, stripe) != null) {
      context.later(() -> scrub(name, stripe + 1));
    }
  }

  void delete(ShareName name) {
    Header header = header(name);
    if (header != null) {
      context.disk.delete(name);
      room.add(header.coding.attached().unit(), -header.diskBytes());
    }
  }

  /** A file that cannot even be opened may be sound, as when the process is out of handles. */
  private boolean discard(ShareName name) {
    boolean opens = context.disk.read(name, 0, 0) != null;
    if (opens) {
      context.disk.delete(name);
    }
    return opens;
  }
}
