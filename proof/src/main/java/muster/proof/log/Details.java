package muster.proof.log;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * The optional fields of a version 2 record. Each has a tag, so a later release can add more.
 *
 * @param name identifies one fact of a kind and key at any unit; empty for none
 * @param origin the record that this one copies
 * @param sheet present exactly if the op is {@code sheet}
 * @param count present exactly if the op is {@code count}
 * @param device the phone whose report a {@code set} record is
 */
public record Details(
    String name,
    @Nullable SheetRow row,
    @Nullable RecordId origin,
    RecordRole role,
    @Nullable SheetVersion sheet,
    @Nullable Count count,
    List<Attachment> attachments,
    @Nullable Device device,
    @Nullable RecordProtection protection) {
  public static final int MAX_NAME_BYTES = 256;
  public static final Details NONE =
      new Details("", null, null, RecordRole.PLAIN, null, null, List.of(), null, null);

  private static final int END = 0;
  private static final int NAME = 1;
  private static final int ROW = 2;
  private static final int ORIGIN = 3;
  private static final int ROLE = 4;
  private static final int SHEET = 5;
  private static final int COUNT = 6;
  private static final int ATTACHMENTS = 7;
  private static final int DEVICE = 8;
  private static final int PROTECTION = 9;

  public Details {
    FieldRecord.utf8("name", name, MAX_NAME_BYTES);
    attachments = List.copyOf(attachments);
    MalformedException.require(
        attachments.size() <= Attachment.MAX_IN_A_RECORD,
        "a record may have at most 64 attachments");
  }

  public Details withName(String other) {
    return new Details(other, row, origin, role, sheet, count, attachments, device, protection);
  }

  public Details withRow(SheetRow other) {
    return new Details(name, other, origin, role, sheet, count, attachments, device, protection);
  }

  public Details withOrigin(RecordId other) {
    return new Details(name, row, other, role, sheet, count, attachments, device, protection);
  }

  public Details withRole(RecordRole other) {
    return new Details(name, row, origin, other, sheet, count, attachments, device, protection);
  }

  public Details withSheet(SheetVersion other) {
    return new Details(name, row, origin, role, other, count, attachments, device, protection);
  }

  public Details withCount(Count other) {
    return new Details(name, row, origin, role, sheet, other, attachments, device, protection);
  }

  public Details withAttachments(List<Attachment> other) {
    return new Details(name, row, origin, role, sheet, count, other, device, protection);
  }

  public Details withDevice(Device other) {
    return new Details(name, row, origin, role, sheet, count, attachments, other, protection);
  }

  public Details withProtection(@Nullable RecordProtection other) {
    return new Details(name, row, origin, role, sheet, count, attachments, device, other);
  }

  public static Details read(Decoder in) {
    Details details = NONE;
    for (int last = END, tag = in.u8(); tag != END; last = tag, tag = in.u8()) {
      MalformedException.require(tag > last, "a record's fields are repeated or out of order");
      Details before = details;
      details =
          switch (tag) {
            case NAME -> details.withName(in.text(MAX_NAME_BYTES));
            case ROW -> details.withRow(SheetRow.read(in));
            case ORIGIN -> details.withOrigin(RecordId.read(in));
            case ROLE -> details.withRole(RecordRole.read(in));
            case SHEET -> details.withSheet(SheetVersion.read(in));
            case COUNT -> details.withCount(Count.read(in));
            case ATTACHMENTS ->
                details.withAttachments(in.list(Attachment.MAX_IN_A_RECORD, Attachment::read));
            case DEVICE -> details.withDevice(Device.read(in));
            case PROTECTION -> details.withProtection(RecordProtection.read(in));
            default -> throw new MalformedException("unknown field " + tag + " in a record");
          };
      MalformedException.require(!details.equals(before), "a record has an empty field");
    }
    return details;
  }

  public void write(Encoder out) {
    if (!name.isEmpty()) {
      out.u8(NAME).text(name);
    }
    if (row != null) {
      row.write(out.u8(ROW));
    }
    if (origin != null) {
      origin.write(out.u8(ORIGIN));
    }
    if (role != RecordRole.PLAIN) {
      out.u8(ROLE).u8(role.code());
    }
    if (sheet != null) {
      sheet.write(out.u8(SHEET));
    }
    if (count != null) {
      count.write(out.u8(COUNT));
    }
    if (!attachments.isEmpty()) {
      out.u8(ATTACHMENTS).list(attachments, Attachment::write);
    }
    if (device != null) {
      device.write(out.u8(DEVICE));
    }
    if (protection != null) {
      protection.write(out.u8(PROTECTION));
    }
    out.u8(END);
  }

  /** Refuses what would mean nothing in a record with this op. */
  void requireFits(Op op, boolean supersedes) {
    MalformedException.require(
        (op == Op.SHEET) == (sheet != null) && (op == Op.COUNT) == (count != null),
        "a sheet or a count needs its own op, and that op needs it");
    MalformedException.require(
        row == null || (op != Op.SHEET && !supersedes),
        "a row of a sheet can neither be a sheet nor supersede a record");
    MalformedException.require(
        device == null || (op == Op.SET && row == null),
        "only a set record that is no row of a sheet can have a device");
    MalformedException.require(
        switch (role) {
          case PLAIN -> true;
          case TAKE, CANCEL -> op == Op.ADD;
          case FIRST_VERSION ->
              origin != null
                  && equals(
                      NONE.withOrigin(origin)
                          .withRole(RecordRole.FIRST_VERSION)
                          .withProtection(protection));
        },
        "a record's role does not fit its other fields");
  }
}
