package muster.protocol.attach;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import muster.proof.roster.ReleaseLevel;
import muster.protocol.share.Coding;
import muster.protocol.stripe.ReedSolomon;
import muster.protocol.wire.AttachmentMessage.SendColumn;
import org.jspecify.annotations.Nullable;

/**
 * Fetches columns from hubs, in pieces of what each hub's link carries in a few seconds. So
 * progress shows at any rate, and a break costs one piece. On a wide link a piece is a whole
 * column.
 */
final class ColumnFetcher {
  static final int LEAST_PIECE_BYTES = 512;
  static final int FIRST_PIECE_BYTES = 8 << 10;

  /** The most columns to ask of one hub at a time, since a link queues only so much. */
  private static final int MAX_COLUMNS = 7;

  /** How long a piece should take. That falls toward the least on a link that often breaks. */
  private static final long PIECE_MILLIS = 4_000;

  private static final long LEAST_PIECE_MILLIS = 400;

  /** A slow answer may be a long round trip, so a small piece may take this many times as long. */
  private static final int SMALL_PIECE_STRETCH = 5;

  private static final long PACE_MEMORY_MILLIS = 30_000;

  /** A column's number, and some or all of its bytes. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared, and its one reader keeps it.
  record Part(int column, byte[] bytes) {}

  /** How much one hub is asked for at a time. */
  private final class Pace {
    long bytes = FIRST_PIECE_BYTES;
    long millis = PIECE_MILLIS;
    long heardAtMillis = Long.MIN_VALUE / 2;

    long bytes() {
      return isRecent() ? bytes : Math.min(bytes, firstBytes);
    }

    boolean isRecent() {
      return context.millis - heardAtMillis < PACE_MEMORY_MILLIS;
    }

    void heard(int length, long tookMillis) {
      long fits = length * millis / (1 + tookMillis);
      long most = bytes() * (millis < PIECE_MILLIS ? 2 : 8);
      bytes =
          Math.clamp(
              Math.max(fits, Math.min(fits * SMALL_PIECE_STRETCH, FIRST_PIECE_BYTES)),
              LEAST_PIECE_BYTES,
              Math.min(most, (long) MAX_COLUMNS * Coding.MAX_COLUMN_BYTES));
      firstBytes = Math.min(bytes, FIRST_PIECE_BYTES);
      millis = Math.min(PIECE_MILLIS, millis + millis / 20);
      heardAtMillis = context.millis;
    }

    void lost(int length) {
      bytes = Math.max(LEAST_PIECE_BYTES, Math.min(bytes, length / 2));
      firstBytes = Math.min(firstBytes, bytes);
      millis = Math.max(LEAST_PIECE_MILLIS, millis / 2);
    }
  }

  private final ShareContext context;
  private final Map<Integer, Pace> paces = new HashMap<>();

  /** For a hub that has given nothing lately. It is less while this hub's own link may be poor. */
  private long firstBytes = FIRST_PIECE_BYTES;

  ColumnFetcher(ShareContext context) {
    this.context = context;
  }

  /** How many columns of that length to ask of a hub at a time. */
  int window(int hub, int columnBytes) {
    return Math.clamp(paceOf(hub).bytes() / columnBytes, 1, MAX_COLUMNS);
  }

  boolean hasJustGiven(int hub) {
    return paceOf(hub).isRecent();
  }

  /** Nothing is asked for until {@link Fetch#from} is called. */
  Fetch of(Coding coding, int stripe, int column) {
    return new Fetch(coding, stripe, column);
  }

  private Pace paceOf(int hub) {
    return paces.computeIfAbsent(hub, _ -> new Pace());
  }

  /** One column. It keeps the pieces that it has when it is stopped, or turns to another hub. */
  final class Fetch {
    private final Coding coding;
    private final int stripe;
    private final int column;
    private final int length;
    private byte[] bytes = new byte[0];
    private @Nullable Attempt attempt;
    private int giver = -1;
    private boolean mixed;

    private Fetch(Coding coding, int stripe, int column) {
      this.coding = coding;
      this.stripe = stripe;
      this.column = column;
      this.length = coding.stripe(stripe).columnBytes();
    }

    int have() {
      return bytes.length;
    }

    /**
     * Goes on with that hub, through any breaks of its link.
     *
     * @param progress told how many bytes it has, before each piece is asked for. It may stop it
     * @param then gets the column, checked against the coding, or null if the hub does not give it
     */
    void from(int hub, IntConsumer progress, Consumer<@Nullable Part> then) {
      stop();
      attempt = new Attempt(hub, progress, then);
      attempt.goOn();
    }

    void stop() {
      if (attempt != null) {
        attempt.stop();
      }
      attempt = null;
    }

    private final class Attempt {
      final int hub;
      final Pace pace;
      final IntConsumer progress;
      final Consumer<@Nullable Part> then;

      /** The length of the piece that is on its way, if any. */
      int asked;

      long askedAtMillis;
      ShareContext.@Nullable Request request;

      Attempt(int hub, IntConsumer progress, Consumer<@Nullable Part> then) {
        this.hub = hub;
        this.pace = paceOf(hub);
        this.progress = progress;
        this.then = then;
      }

      void goOn() {
        progress.accept(have());
        if (attempt == this) {
          ask();
        }
      }

      void ask() {
        request =
            context.askAcrossBreaks(
                hub,
                this::nextPiece,
                in -> new Part(in.count(ReedSolomon.MAX_SHARDS), in.bytes(Coding.MAX_COLUMN_BYTES)),
                this::heard);
      }

      void stop() {
        if (request != null) {
          request.cancel();
        }
        if (asked > 0 && !context.reaches(hub)) {
          pace.lost(asked);
        }
      }

      SendColumn nextPiece(long id) {
        if (asked > 0) {
          pace.lost(asked);
        }
        // A hub of 0.5.0 gives only whole columns.
        boolean inPieces = hub != context.self && context.roster.allows(ReleaseLevel.V0_5_1);
        asked = (int) Math.min(inPieces ? pace.bytes() : length, length - have());
        askedAtMillis = context.millis;
        int most = asked == length ? Coding.MAX_COLUMN_BYTES : asked;
        return new SendColumn(id, stripe, column, coding.name(), have(), most);
      }

      void heard(@Nullable Part piece) {
        if (piece == null && request != null && request.hasLapsed() && hasGivenSinceAsked()) {
          ask();
        } else if (piece == null
            || piece.bytes.length < asked
            || piece.bytes.length > length - have()
            || (column != SendColumn.OWN && column != piece.column)) {
          then.accept(null);
        } else {
          take(piece);
        }
      }

      /** A hub that works may yet lose a piece on a route, or have it wait behind others. */
      boolean hasGivenSinceAsked() {
        return pace.heardAtMillis >= askedAtMillis;
      }

      void take(Part piece) {
        pace.heard(piece.bytes.length, context.millis - askedAtMillis);
        asked = 0;
        mixed = have() > 0 && (mixed || giver != hub);
        giver = hub;
        int before = have();
        bytes = Arrays.copyOf(bytes, before + piece.bytes.length);
        System.arraycopy(piece.bytes, 0, bytes, before, piece.bytes.length);
        if (have() < length) {
          goOn();
          return;
        }
        byte[] whole = bytes;
        bytes = new byte[0];
        if (coding.hasColumn(stripe, piece.column, whole)) {
          then.accept(new Part(piece.column, whole));
        } else if (mixed) {
          // The wrong bytes may have been an earlier hub's.
          ask();
        } else {
          then.accept(null);
        }
      }
    }
  }
}
