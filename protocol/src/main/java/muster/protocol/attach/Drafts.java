package muster.protocol.attach;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.proof.codec.Encoder;
import muster.protocol.share.Attached;
import org.jspecify.annotations.Nullable;

/** Knows whose bytes each draft has, and deletes those that are erased or no longer used. */
final class Drafts {
  /** A draft that nothing has used for this long is deleted. */
  static final long KEEP_MILLIS = 24 * 3_600_000;

  /** Ends the name of a draft that says which attachment another is of. */
  private static final String LABEL = ".label";

  private final ShareContext context;
  private final Map<String, Long> usedAtMillis = new HashMap<>();
  private final Map<String, Attached> owners = new HashMap<>();
  private long tidyAtMillis = Long.MIN_VALUE;

  Drafts(ShareContext context) {
    this.context = context;
  }

  void use(String draft, Attached attached) {
    owners.put(draft, attached);
    usedAtMillis.put(draft, context.millis);
    usedAtMillis.put(draft + LABEL, context.millis);
  }

  /**
   * Lets a draft outlive a restart, after which it could not otherwise be told from an erased one.
   */
  void label(String draft, Attached attached) {
    if (!attached.equals(readLabel(draft + LABEL)) && context.disk.delete(draft + LABEL)) {
      Encoder out = new Encoder();
      attached.write(out);
      boolean _ = context.disk.append(draft + LABEL, out.toByteArray());
    }
  }

  /** False if it fails, or the attachment has been erased. */
  boolean append(String draft, Attached attached, byte[] bytes) {
    use(draft, attached);
    return !context.hasErased(attached) && context.disk.append(draft, bytes);
  }

  /** One that cannot be deleted now goes when it is next found unused or erased. */
  void delete(String draft) {
    boolean _ = context.disk.delete(draft) && context.disk.delete(draft + LABEL);
  }

  /** Deletes all that may be of erased records, and says whether none is left. */
  boolean deleteErased() {
    List<String> drafts = context.disk.drafts();
    if (drafts == null) {
      return false;
    }
    boolean done = true;
    for (String draft : drafts) {
      Attached owner = owners.get(draft);
      owner = owner != null ? owner : readLabel(draft.endsWith(LABEL) ? draft : draft + LABEL);
      if (!draft.equals(ShareRoom.NOTE) && (owner == null || context.hasErased(owner))) {
        done &= context.disk.delete(draft);
      }
    }
    return done;
  }

  void tick() {
    if (context.millis < tidyAtMillis) {
      return;
    }
    tidyAtMillis = context.millis + ShareContext.BULK_MILLIS;
    List<String> drafts = context.disk.drafts();
    if (drafts == null) {
      return;
    }
    usedAtMillis.put(ShareRoom.NOTE, context.millis);
    usedAtMillis.keySet().retainAll(Set.copyOf(drafts));
    owners.keySet().retainAll(Set.copyOf(drafts));
    for (String draft : drafts) {
      if (context.millis - usedAtMillis.computeIfAbsent(draft, _ -> context.millis) > KEEP_MILLIS) {
        delete(draft);
      }
    }
  }

  private @Nullable Attached readLabel(String label) {
    return ShareContext.parse(
        context.disk.read(label, 0, (int) context.disk.size(label)), Attached::read);
  }
}
