package muster.lab.lie;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import muster.proof.claim.Inventory;
import muster.proof.claim.LossNotice;
import muster.proof.claim.Standing;
import muster.proof.codec.Bytes;
import muster.proof.codec.Deltas;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Attachment;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.tree.Peaks;
import muster.proof.tree.Tiles;
import muster.protocol.stripe.Stripe;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;

/**
 * Makes a message of any type from its record's components, with the keys of one hub and one unit.
 * One list or array in each is as long as the wire lets it be, or nearly. Other fields are often
 * true, so that the message gets past the first checks. A component of an unknown type is an error.
 */
public final class ExtremeMessages {
  private static final int[] LENGTHS = {
    1 << 18, 100_001, Wire.MAX_ITEMS, 20_000, Wire.MAX_HUBS, 1_024, Wire.MAX_WANTS, 64, 32, 8, 1
  };
  private static final long[] NUMBERS = {
    255, Wire.MAX_RUN_BYTES, Integer.MAX_VALUE, 1L << 62, Long.MAX_VALUE, -1
  };
  private static final Signature FORGED = Signature.of(new byte[Signature.BYTES]);

  private final RandomGenerator random;
  private final SigningKey hubKey;
  private final Supplier<HubView> view;
  private final SigningKey unitKey;
  private final long unit;
  private long counter;

  /** Of the message being made: how many lists it has so far, which is the long one, how long. */
  private int lists;

  private int longList;
  private int longLength;

  private boolean insideLongList;

  public ExtremeMessages(
      RandomGenerator random,
      SigningKey hubKey,
      Supplier<HubView> view,
      SigningKey unitKey,
      long unit) {
    this.random = random;
    this.hubKey = hubKey;
    this.view = view;
    this.unitKey = unitKey;
    this.unit = unit;
  }

  public static List<Class<?>> types() {
    return typesOf(Message.class).distinct().toList();
  }

  /**
   * A frame of that type which a receiver accepts.
   *
   * @param variant picks the list that is long; consecutive ones go through them all
   */
  public byte[] frame(Class<?> type, int variant) {
    longList = variant;
    for (int attempt = 0; attempt < 5_000; attempt++) {
      // Other fields can spoil a message too, so each length gets a few tries.
      longLength = LENGTHS[Math.min(attempt / 3, LENGTHS.length - 1)];
      lists = 0;
      insideLongList = false;
      try {
        byte[] frame = Wire.encode((Message) make(type, ""));
        if (lists > 0 && longList >= lists) {
          longList %= lists;
        } else if (frame.length <= Wire.MAX_FRAME_BYTES) {
          Wire.decode(frame);
          return frame;
        }
      } catch (IllegalArgumentException _) {
        // Past a limit of the type or of the wire, so the next is shorter.
      }
    }
    throw new AssertionError("no " + type.getSimpleName() + " was well-formed");
  }

  private static Stream<Class<?>> typesOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(ExtremeMessages::typesOf)
        : Stream.of(type);
  }

  private Object make(Type generic, String name) {
    if (generic instanceof ParameterizedType list && list.getRawType().equals(List.class)) {
      return list(() -> make(list.getActualTypeArguments()[0], name));
    }
    Class<?> type = (Class<?>) generic;
    return switch (type.getSimpleName()) {
      case "int", "Integer" -> name.matches("hub|origin") && mostly() ? view.get().hub() : small();
      case "long", "Long" -> mostly() ? likely(name) : number();
      case "boolean" -> random.nextBoolean();
      case "String" -> "€".repeat(length());
      case "Hash" -> name.equals("standing") ? view.get().standing().hash() : Hash.random(random);
      case "Signature" -> FORGED;
      case "VerifyingKey" -> hubKey.verifyingKey();
      case "Bytes" -> name.equals("growth") ? growth() : Bytes.of(new byte[15 * length()]);
      case "Entry" -> entry();
      case "Head" -> head(entry());
      case "Peaks" -> peaks(Math.max(0, number()));
      case "Seal" -> seal(peaks(1 + random.nextInt(100)));
      case "Run" -> run();
      case "FieldRecord" ->
          FieldRecord.of("k", "k", Op.LOG, 0, "", List.of(), new byte[] {'1'}, new byte[0]);
      case "Standing" -> standing();
      case "Inventory" -> inventory();
      case "Stripe" -> stripe();
      case "Attachment" -> new Attachment(Hash.random(random), number(), "a/b");
      default -> composite(type);
    };
  }

  private Object composite(Class<?> type) {
    if (type.isEnum()) {
      return any(List.of(type.getEnumConstants()));
    }
    if (type.isSealed()) {
      return make(any(typesOf(type).toList()), "");
    }
    RecordComponent[] components = type.getRecordComponents();
    if (components == null) {
      throw new AssertionError("there is no way to make a " + type);
    }
    Object[] values = new Object[components.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = make(components[i].getGenericType(), components[i].getName());
    }
    try {
      Class<?>[] types =
          Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
      return type.getConstructor(types).newInstance(values);
    } catch (InvocationTargetException e) {
      throw new IllegalArgumentException(e.getCause());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(type + " cannot be made", e);
    }
  }

  /** A long list repeats a few items, which keeps making it quick. Decoding gives each its own. */
  private <T> List<T> list(Supplier<T> item) {
    int length = length();
    boolean wasInside = insideLongList;
    insideLongList |= length > 2;
    List<T> items = new ArrayList<>(length);
    while (items.size() < length) {
      items.add(items.size() < 64 ? item.get() : items.get(items.size() % 64));
    }
    insideLongList = wasInside;
    return items;
  }

  private int length() {
    return lists++ == longList ? longLength : insideLongList ? random.nextInt(2) : 1;
  }

  private long likely(String name) {
    return name.startsWith("unit") ? held().unit() : name.equals("base") ? 0 : random.nextInt(200);
  }

  private long number() {
    return switch (random.nextInt(4)) {
      case 0 -> NUMBERS[random.nextInt(NUMBERS.length - (insideLongList ? 1 : 0))];
      case 1 -> 0;
      default -> random.nextInt(200);
    };
  }

  private int small() {
    return insideLongList || mostly()
        ? random.nextInt(view.get().roster().hubs().size() + 1)
        : (int) number();
  }

  private Entry held() {
    return any(view.get().holdings().frontier().entries());
  }

  private Entry entry() {
    Entry real = held();
    return random.nextBoolean()
        ? real
        : new Entry(real.unit(), Math.max(0, number()), Hash.random(random));
  }

  private Head head(Entry entry) {
    return mostly()
        ? Head.sign(view.get().roster().cluster(), unitKey, entry, number())
        : new Head(entry.unit(), entry.size(), entry.root(), 0, FORGED);
  }

  private Peaks peaks(long size) {
    return Peaks.EMPTY.extend(size, tiles(0, size));
  }

  private Seal seal(Peaks at) {
    long size = mostly() ? at.size() : Math.max(at.size(), number());
    List<Hash> tail = tiles(at.size(), size);
    return new Seal(head(Entry.of(unit, at.extend(size, tail))), at.size(), tail);
  }

  /** Very many of the smallest records, or a few of the largest, after records that nobody has. */
  private Run run() {
    int length = length();
    boolean large = length > 2 && random.nextInt(3) == 0;
    byte[] blob = new byte[large ? Math.min(4 * length, FieldRecord.MAX_BYTES - 100) : 0];
    FieldRecord record = FieldRecord.of("k", "", Op.LOG, 0, "", List.of(), new byte[] {'1'}, blob);
    List<FieldRecord> records =
        Stream.generate(() -> record).limit(large ? random.nextInt(1, 5) : length).toList();
    Peaks before = peaks(1 + random.nextLong(mostly() ? 100 : 1L << 62));
    return new Run(
        before.size(), before, records, seal(before.appendAll(FieldRecord.leafHashes(records))));
  }

  private Standing standing() {
    Standing real = view.get().standing();
    List<LossNotice> notices = new ArrayList<>();
    for (int i = Math.min(length(), 32_768) - 1; i >= 0; i--) {
      notices.add(new LossNotice(i / Standing.MAX_NOTICES_PER_HUB, new Hash(0, 0, 0, i), FORGED));
    }
    List<Long> damaged = LongStream.range(0, length()).map(i -> (1L << 62) + i).boxed().toList();
    return new Standing(
        mostly() ? real.roster() : entry(), real.settledEpoch(), false, notices, damaged);
  }

  private Inventory inventory() {
    HubView own = view.get();
    counter = Math.max(counter, own.own().getLast().inventory().counter()) + 1;
    Hash any = Hash.random(random);
    return Inventory.sign(
        own.roster().cluster(),
        hubKey,
        new Inventory.Fields(
            own.hub(), counter, 1, 1, any, number(), own.standing().hash(), any, any, 1, any));
  }

  private Bytes growth() {
    Holdings held = view.get().holdings();
    long[] sizes = Arrays.copyOf(held.sizes().toArray(), Math.max(held.count(), length()));
    sizes[random.nextInt(sizes.length)] = Math.max(0, number());
    Encoder out = new Encoder();
    Deltas.write(out, sizes);
    return Bytes.of(out.toByteArray());
  }

  private Stripe stripe() {
    Entry end = entry();
    return new Stripe(end.unit(), 0, end.size(), end.root(), Stripe.FULL_BYTES, small());
  }

  private List<Hash> tiles(long from, long to) {
    return Stream.generate(() -> Hash.random(random)).limit(Tiles.count(from, to)).toList();
  }

  private boolean mostly() {
    return random.nextInt(4) > 0;
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
