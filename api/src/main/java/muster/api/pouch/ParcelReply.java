package muster.api.pouch;

import muster.api.secret.Envelope;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Attachment;
import muster.protocol.share.Attached;
import muster.protocol.share.ShareReceipts;
import muster.protocol.unit.CarriedReceipts;

/** A hub's answer to a {@link Parcel}. None of it has been checked. */
public sealed interface ParcelReply {
  /** The hub will not take it now. */
  record Declined(String reason) implements ParcelReply {}

  record RecordsSaved(CarriedReceipts receipts) implements ParcelReply {}

  /** The hub has so many of the file's first bytes. */
  record FileBegun(long bytes) implements ParcelReply {}

  record FileSaved(long nonce, ShareReceipts receipts) implements ParcelReply {}

  /** An order erases the record that lists the file, so no hub will ever take it. */
  record FileErased(Attached attached) implements ParcelReply {}

  /** The {@link MirrorOrder} and the patch that answers it, sealed to the unit. */
  record NewEdition(Envelope content) implements ParcelReply {}

  static ParcelReply read(Decoder in) {
    return switch (in.u8()) {
      case 0 -> new Declined(in.text(1 << 16));
      case 1 -> new RecordsSaved(CarriedReceipts.read(in));
      case 2 -> new FileBegun(in.count(Attachment.MAX_BYTES));
      case 3 -> new FileSaved(in.i64(), ShareReceipts.read(in));
      case 4 -> new NewEdition(Envelope.read(in));
      case 5 -> new FileErased(Attached.read(in));
      default -> throw new MalformedException("it is no reply to a parcel");
    };
  }

  default void write(Encoder out) {
    switch (this) {
      case Declined(String reason) -> out.u8(0).text(reason);
      case RecordsSaved(CarriedReceipts receipts) -> receipts.write(out.u8(1));
      case FileBegun(long bytes) -> out.u8(2).varint(bytes);
      case FileSaved(long nonce, ShareReceipts receipts) -> receipts.write(out.u8(3).i64(nonce));
      case NewEdition(Envelope content) -> content.write(out.u8(4));
      case FileErased(Attached attached) -> attached.write(out.u8(5));
    }
  }

  default byte[] toBytes() {
    return Encoder.bytesOf(this::write);
  }
}
