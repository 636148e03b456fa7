package muster.hub.index.format;

import java.util.List;
import java.util.function.Predicate;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * The records that have one {@link FactLabel}, and the counts that include it, in the order in
 * which they were indexed. Most labels have one or two, which one look-up then finds.
 *
 * @param overflowed whether there are more, which are links under the label's own keys. No holder
 *     ever moves there, since a read's cursor may be older than its look-up
 */
public record LabelHolders(List<Holder> first, boolean overflowed) {
  public static final int MAX_LISTED = 4;

  /** One of them. */
  public record Holder(boolean includer, RecordLink link) {}

  public boolean isEmpty() {
    return first.isEmpty();
  }

  /** Whether the first that is no includer passes a test, or is not known. */
  public boolean firstMay(Predicate<RecordLink> test) {
    return first.stream()
        .filter(holder -> !holder.includer)
        .findFirst()
        .map(holder -> test.test(holder.link))
        .orElse(overflowed);
  }

  public byte[] encode() {
    return new Encoder(48)
        .bool(overflowed)
        .list(first, (holder, out) -> out.bool(holder.includer).bytes(holder.link.encode()))
        .toByteArray();
  }

  public static LabelHolders decode(byte @Nullable [] bytes) {
    if (bytes == null) {
      return new LabelHolders(List.of(), false);
    }
    Decoder in = new Decoder(bytes);
    boolean overflowed = in.bool();
    return new LabelHolders(
        in.list(
            MAX_LISTED, one -> new Holder(one.bool(), RecordLink.decode(one.bytes(bytes.length)))),
        overflowed);
  }
}
