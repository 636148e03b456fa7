package muster.protocol.wire;

import java.util.Arrays;
import java.util.List;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.protocol.share.Attached;
import muster.protocol.share.Coding;
import muster.protocol.share.ShareName;
import muster.protocol.share.ShareReceipts;
import muster.protocol.stripe.ReedSolomon;
import muster.transport.circuit.TrafficClass;
import org.jspecify.annotations.Nullable;

/** All that units and hubs say about attachments. Whatever is not tiny goes after all records. */
public sealed interface AttachmentMessage extends Message {
  int MAX_PROMPT_BYTES = 640;
  int PART_TAG = 65;
  int PART_BYTES = 16 << 10;

  /** How far a unit may send beyond what its hub has taken. */
  int WINDOW_BYTES = 16 * PART_BYTES;

  /** The asker's name for an upload or a request. An upload's is the nonce of its receipts. */
  long id();

  @Override
  default TrafficClass trafficClass(int bytes) {
    return bytes <= MAX_PROMPT_BYTES ? TrafficClass.CONTROL : TrafficClass.BULK;
  }

  @Override
  default void write(Encoder out) {
    out.i64(id());
    switch (this) {
      case Upload m -> m.attached.write(out);
      case UploadPart m -> m.bytes.write(out.varint(m.offset));
      case UploadTaken m -> out.varint(m.bytes);
      case UploadSaved m -> m.receipts.write(out);
      case UploadRefused m -> out.text(m.reason);
      case CheckCoding m -> m.coding.write(out);
      case KeepShare m -> m.coding.write(out);
      case SignShares m -> out.hash(m.hash).i64(m.nonce).bool(m.reread);
      case SendCoding m -> m.name.write(out);
      case SendColumn m -> {
        m.name.write(out.varint(m.stripe).varint(m.column));
        if (!m.isWhole()) {
          out.varint(m.offset).varint(m.maxBytes);
        }
      }
      case SendCells m ->
          m.name.write(out.varint(m.stripe).list(m.cells, (cell, to) -> to.varint(cell)));
      case CompareShares m -> {
        m.after.write(out);
        m.last.write(out);
        out.hash(m.digest);
      }
      case AskHandOver _, DoubtShares _ -> {}
      case RelayHandOver m -> out.list(m.hubs, (hub, to) -> to.varint(hub));
      case AskRoom m -> out.i64(m.unit).varint(m.bytes);
      case AskErased m -> out.i64(m.nonce);
      case Response m -> out.optional(m.body, Bytes::write);
    }
  }

  default int tag() {
    return switch (this) {
      case Upload _ -> 64;
      case UploadPart _ -> PART_TAG;
      case UploadTaken _ -> 66;
      case UploadSaved _ -> 67;
      case UploadRefused _ -> 68;
      case CheckCoding _ -> 69;
      case KeepShare m ->
          switch (m.purpose) {
            case NEW -> 70;
            case RESTORE -> 79;
            case REPAIR -> 82;
          };
      case SignShares _ -> 71;
      case SendCoding _ -> 72;
      case SendColumn m -> m.isWhole() ? 73 : 118;
      case SendCells _ -> 74;
      case CompareShares _ -> 75;
      case Response _ -> 76;
      case AskHandOver _ -> 77;
      case AskErased _ -> 78;
      case AskRoom _ -> 80;
      case RelayHandOver _ -> 81;
      case DoubtShares _ -> 83;
    };
  }

  static AttachmentMessage read(int tag, Decoder in) {
    int shards = ReedSolomon.MAX_SHARDS;
    return switch (tag) {
      case 64 -> new Upload(in.i64(), Attached.read(in));
      case PART_TAG -> new UploadPart(in.i64(), in.varint(), Bytes.read(in, PART_BYTES));
      case 66 -> new UploadTaken(in.i64(), in.varint());
      case 67 -> new UploadSaved(in.i64(), ShareReceipts.read(in));
      case 68 -> new UploadRefused(in.i64(), in.text(MAX_PROMPT_BYTES));
      case 69 -> new CheckCoding(in.i64(), Coding.read(in));
      case 70 -> new KeepShare(in.i64(), Coding.read(in), KeepShare.Purpose.NEW);
      case 71 -> new SignShares(in.i64(), Hash.read(in), in.i64(), in.bool());
      case 72 -> new SendCoding(in.i64(), ShareName.read(in));
      case 73, 118 ->
          new SendColumn(
              in.i64(),
              in.count(Wire.MAX_ITEMS),
              in.count(shards),
              ShareName.read(in),
              tag == 73 ? 0 : in.count(Coding.MAX_COLUMN_BYTES),
              tag == 73 ? Coding.MAX_COLUMN_BYTES : in.count(Coding.MAX_COLUMN_BYTES - 1));
      case 74 ->
          new SendCells(
              in.i64(),
              in.count(Wire.MAX_ITEMS),
              in.list(shards, from -> from.count(shards)),
              ShareName.read(in));
      case 75 -> new CompareShares(in.i64(), ShareName.read(in), ShareName.read(in), Hash.read(in));
      case 76 ->
          new Response(in.i64(), in.optional(from -> Bytes.read(from, Wire.MAX_FRAME_BYTES)));
      case 77 -> new AskHandOver(in.i64());
      case 78 -> new AskErased(in.i64(), in.i64());
      case 79 -> new KeepShare(in.i64(), Coding.read(in), KeepShare.Purpose.RESTORE);
      case 80 -> new AskRoom(in.i64(), in.i64(), in.count(Integer.MAX_VALUE));
      case 81 -> new RelayHandOver(in.i64(), Wire.readHubs(in));
      case 82 -> new KeepShare(in.i64(), Coding.read(in), KeepShare.Purpose.REPAIR);
      case 83 -> new DoubtShares(in.i64());
      default -> throw new MalformedException("unknown message type " + tag);
    };
  }

  /** From a unit to its hub. */
  sealed interface OfUnit extends AttachmentMessage {}

  /** Begins or resumes an upload. The hub says how much it has, or that the file is saved. */
  record Upload(long id, Attached attached) implements OfUnit {}

  record UploadPart(long id, long offset, Bytes bytes) implements OfUnit {}

  /** The hub has so many of the file's first bytes. */
  record UploadTaken(long id, long bytes) implements AttachmentMessage {}

  record UploadSaved(long id, ShareReceipts receipts) implements AttachmentMessage {}

  record UploadRefused(long id, String reason) implements AttachmentMessage {}

  /** Asks a hub to read the whole file from the sender, code it, and answer with its signature. */
  record CheckCoding(long id, Coding coding) implements AttachmentMessage {}

  /** Asks a hub to fetch its share from the sender, and to answer once that is synced. */
  record KeepShare(long id, Coding coding, Purpose purpose) implements AttachmentMessage {
    /** How the share counts toward the room of the hub that takes it. */
    public enum Purpose {
      /** Its unit's limit applies, and it adds to the room kept back in a partition. */
      NEW,
      /** Only its unit's limit applies. */
      REPAIR,
      /** Neither does. */
      RESTORE
    }
  }

  /** A hub declines this unless a unit's new files may take so many more bytes of its disk. */
  record AskRoom(long id, long unit, long bytes) implements AttachmentMessage {}

  /**
   * Asks for the name of each share that a hub has of a file, with its receipt.
   *
   * @param reread whether to check the shares first, since a copy will be deleted on this word
   */
  record SignShares(long id, Hash hash, long nonce, boolean reread) implements AttachmentMessage {}

  record SendCoding(long id, ShareName name) implements AttachmentMessage {}

  /**
   * Asks for a column's number, and its bytes from an offset on. The hub computes a column that is
   * not its own. Before level 0.5.1, only whole ones are asked for.
   */
  record SendColumn(long id, int stripe, int column, ShareName name, int offset, int maxBytes)
      implements AttachmentMessage {
    /** Stands for whichever column the hub has. */
    public static final int OWN = ReedSolomon.MAX_SHARDS;

    public byte[] pieceOf(byte[] whole) {
      return Arrays.copyOfRange(
          whole, Math.min(offset, whole.length), Math.min(offset + maxBytes, whole.length));
    }

    private boolean isWhole() {
      return offset == 0 && maxBytes == Coding.MAX_COLUMN_BYTES;
    }
  }

  /** Asks for cells of the hub's own column. */
  record SendCells(long id, int stripe, List<Integer> cells, ShareName name)
      implements AttachmentMessage {}

  /**
   * Asks for the names of a hub's shares in {@code (after, last]}, unless they have that digest.
   */
  record CompareShares(long id, ShareName after, ShareName last, Hash digest)
      implements AttachmentMessage {}

  /**
   * Asks whether a hub has seen its files saved by today's hubs, and what hand-over it has noted.
   */
  record AskHandOver(long id) implements AttachmentMessage {}

  /** Asks for the signed answers to that question which a hub has from those others. */
  record RelayHandOver(long id, List<Integer> hubs) implements AttachmentMessage {}

  /** Says that the sender has lost shares, so that a hub compares all of its own with it again. */
  record DoubtShares(long id) implements AttachmentMessage {}

  /** Asks for a hub's signed word on the orders to erase that it has carried out. */
  record AskErased(long id, long nonce) implements AttachmentMessage {}

  /** What a hub was asked for, or null if it declines. */
  record Response(long id, @Nullable Bytes body) implements AttachmentMessage {}
}
