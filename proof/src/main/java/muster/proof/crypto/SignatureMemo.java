package muster.proof.crypto;

import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * For a simulation, where signer and verifiers share a process: a signature that has just been made
 * is known to be good for that very key and message. Anything else is verified as usual, so no
 * verdict changes. Hubs, units and the checker never use it.
 */
public final class SignatureMemo {
  private static final int SLOTS = 1 << 15;
  private static final ScopedValue<SignatureMemo> CURRENT = ScopedValue.newInstance();

  private static final class Made {
    final VerifyingKey key;
    final byte[] message;
    final Signature signature;

    Made(VerifyingKey key, byte[] message, Signature signature) {
      this.key = key;
      this.message = message.clone();
      this.signature = signature;
    }
  }

  /** Is told of the work that is asked for, whether or not the memo spares it. */
  public interface Observer {
    default void signing() {}

    default void checking(Signature signature) {}
  }

  /** Threads share it with no lock: entries are immutable, and a race can only forget one. */
  private final @Nullable Made[] slots;

  private final Observer observer;

  /** Remembers up to about this many signatures. */
  public SignatureMemo(int slots) {
    this(new Made[Integer.highestOneBit(slots)], new Observer() {});
  }

  private SignatureMemo(@Nullable Made[] slots, Observer observer) {
    this.slots = slots;
    this.observer = observer;
  }

  /** The same memory, with another observer. */
  public SignatureMemo observedBy(Observer other) {
    return new SignatureMemo(slots, other);
  }

  /** Does some work with this memo. */
  public void run(Runnable work) {
    ScopedValue.where(CURRENT, this).run(work);
  }

  /** Does some work, with a memo that lasts as long as it does. */
  public static <T> T during(Supplier<T> work) {
    return ScopedValue.where(CURRENT, new SignatureMemo(SLOTS)).call(work::get);
  }

  static void note(SigningKey key, byte[] message, Signature signature) {
    if (CURRENT.isBound()) {
      SignatureMemo memo = CURRENT.get();
      memo.observer.signing();
      memo.slots[memo.slotOf(signature)] = new Made(key.verifyingKey(), message, signature);
    }
  }

  static boolean knows(VerifyingKey key, byte[] message, Signature signature) {
    if (!CURRENT.isBound()) {
      return false;
    }
    SignatureMemo memo = CURRENT.get();
    memo.observer.checking(signature);
    Made made = memo.slots[memo.slotOf(signature)];
    return made != null
        && made.signature.equals(signature)
        && made.key.equals(key)
        && Arrays.equals(made.message, message);
  }

  private int slotOf(Signature signature) {
    return signature.hashCode() & (slots.length - 1);
  }
}
