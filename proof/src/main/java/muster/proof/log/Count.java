package muster.proof.log;

import java.util.List;
import java.util.stream.Stream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;

/**
 * What the amount of a {@code count} record takes in, so that it is not added again.
 *
 * @param covers the logs as they were before the counting began
 * @param names further facts that it includes, even if they have yet to arrive
 * @param records further records that it includes
 * @param checked logs whose other records came after the counting, whatever their times say
 */
public record Count(
    List<Entry> covers, List<String> names, List<RecordId> records, List<Entry> checked) {
  /** The limit of each list. */
  public static final int MAX_ITEMS = 16_384;

  public Count {
    covers = List.copyOf(covers);
    names = List.copyOf(names);
    records = List.copyOf(records);
    checked = List.copyOf(checked);
    MalformedException.require(
        Stream.of(covers, names, records, checked).allMatch(list -> list.size() <= MAX_ITEMS),
        "a count may list at most " + MAX_ITEMS + " logs, names or records");
    for (String name : names) {
      MalformedException.require(!name.isEmpty(), "a count cannot include an empty name");
      FieldRecord.utf8("name", name, Details.MAX_NAME_BYTES);
    }
  }

  /** A count of what these logs had, and nothing more. */
  public static Count covering(List<Entry> covers) {
    return new Count(covers, List.of(), List.of(), List.of());
  }

  static Count read(Decoder in) {
    return new Count(
        in.list(MAX_ITEMS, Entry::read),
        in.list(MAX_ITEMS, name -> name.text(Details.MAX_NAME_BYTES)),
        in.list(MAX_ITEMS, RecordId::read),
        in.list(MAX_ITEMS, Entry::read));
  }

  void write(Encoder out) {
    out.list(covers, Entry::write)
        .list(names, (name, to) -> to.text(name))
        .list(records, RecordId::write)
        .list(checked, Entry::write);
  }
}
